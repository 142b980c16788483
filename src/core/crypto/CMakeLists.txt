lockstep_module(crypto lockstep_base PkgConfig::sodium OpenSSL::Crypto)
target_link_libraries(lockstep_crypto PRIVATE decaf)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  find_library(ipsec_mb IPSec_MB REQUIRED)
  target_link_libraries(lockstep_crypto PUBLIC ${ipsec_mb})
endif()
