find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(Decaf REQUIRED)
find_package(fmt REQUIRED)
find_package(mimalloc 2 REQUIRED)
find_package(OpenSSL REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(srt REQUIRED IMPORTED_TARGET srt)
# Debian has two builds of libsrt, with the same headers. The one on OpenSSL encrypts without the
# processor's AES instructions, which doubles what a receiver costs (journal/one-srt-port.md). The
# other's -dev package conflicts with it, so that one is taken by its file's name.
find_library(srt_on_gnutls libsrt-gnutls.so.1.5)
if(srt_on_gnutls)
  set_property(TARGET PkgConfig::srt PROPERTY INTERFACE_LINK_LIBRARIES ${srt_on_gnutls})
endif()
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

if(BUILD_TESTING)
  find_package(GTest REQUIRED)
  include(GoogleTest)
endif()
