#include "os/io/offload_check.h"

#include <netinet/in.h>
#include <netinet/udp.h>
#include <poll.h>

#include <system_error>

#include "core/base/bytes.h"
#include "os/io/route.h"
#include "os/net/file_descriptor.h"
#include "os/net/segmentation.h"
#include "os/net/socket_address.h"

namespace lockstep::io {
namespace {

/// Every network namespace gives its loopback this index.
constexpr int kLoopback = 1;
constexpr int kTrialDatagramBytes = 1316;
/// A datagram on loopback has usually arrived before its send returns.
constexpr int kTrialWaitMs = 20;

/// Sends this host a run of two datagrams, which a firewall may take for one that is too long.
bool loopback_passes_runs(bool is_v4) {
  constexpr std::string_view kWhat = "cannot try segmentation offload";
  const FileDescriptor own(
      checked(socket(is_v4 ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0), kWhat));
  SocketAddress name(*Address::parse(is_v4 ? "127.0.0.1:0" : "[::1]:0"));
  socklen_t size = name.size();
  checked(bind(own.get(), name.get(), size), kWhat);
  checked(getsockname(own.get(), name.get(), &size), kWhat);
  Bytes run(size_t{2} * kTrialDatagramBytes);
  pollfd arrival{.fd = own.get(), .events = POLLIN};
  return setsockopt(own.get(), SOL_UDP, UDP_SEGMENT, &kTrialDatagramBytes, sizeof(int)) == 0 &&
         sendto(own.get(), run.data(), run.size(), 0, name.get(), size) == std::ssize(run) &&
         poll(&arrival, 1, kTrialWaitMs) == 1 &&
         recv(own.get(), run.data(), run.size(), MSG_DONTWAIT) == kTrialDatagramBytes;
}

}  // namespace

void OffloadCheck::review() {
  try {
    const int interface =
        place_.interface != 0 ? place_.interface : interface_towards(place_.address).value_or(0);
    if (is_safe_ && !shapers_) shapers_ = ShaperWatch::shared();
    if (shapers_ && shapers_->is_shaped(interface)) is_safe_ = false;
    if (interface == interface_) return;
    is_safe_ = false;
    is_safe_ = interface != 0 && !shaped_interfaces().contains(interface) &&
               (interface == kLoopback ? loopback_passes_runs(place_.address.is_v4())
                                       : kernel_segments_for(interface));
    interface_ = interface;
  } catch (const std::system_error&) {
    // Single datagrams always work, and the next review tries again.
    is_safe_ = false;
    interface_ = 0;
  }
}

}  // namespace lockstep::io
