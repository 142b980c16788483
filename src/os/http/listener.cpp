#include "os/http/listener.h"

#include <netinet/tcp.h>

#include <climits>

#include "os/net/inheritance.h"
#include "os/net/socket_address.h"

namespace lockstep {
namespace {

/// Bounds what the kernel holds for a stuck client, yet takes a usual HLS part in one call.
constexpr int kMostUnsentBytes = 512 * 1024;
constexpr int kDeadPeerMs = 30'000;

void set_option(const FileDescriptor& socket, int level, int option, int value) {
  checked(setsockopt(socket.get(), level, option, &value, sizeof value), "setsockopt");
}

/// Accepted sockets inherit its options.
FileDescriptor listen_once(const Address& address, bool first) {
  const std::string failure = "cannot listen on " + address.to_string();
  const SocketAddress local(address, listening_family(address));
  FileDescriptor listener(
      checked(socket(local.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), failure));
  if (local.family() == AF_INET6) set_option(listener, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  set_option(listener, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(listener, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(listener, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMostUnsentBytes);
  set_option(listener, IPPROTO_TCP, TCP_USER_TIMEOUT, kDeadPeerMs);
  // The first binds alone, or a second server would silently take half of another's clients.
  set_option(listener, SOL_SOCKET, SO_REUSEPORT, first ? 0 : 1);
  checked(bind(listener.get(), local.get(), local.size()), failure);
  set_option(listener, SOL_SOCKET, SO_REUSEPORT, 1);
  checked(listen(listener.get(), INT_MAX), failure);
  return listener;
}

std::string lasting_name(const Address& address) { return "tcp " + address.to_string(); }

}  // namespace

void try_listen_tcp(const Address& address) {
  if (!has_inherited(lasting_name(address))) listen_once(address, true);
}

std::vector<FileDescriptor> listen_tcp(const Address& address, size_t count) {
  std::vector<FileDescriptor> listeners;
  const std::string name = lasting_name(address);
  while (listeners.size() < count) {
    FileDescriptor listener = take_inherited(name).socket;
    if (!listener) {
      listener = listeners.empty() ? listen_once(address, true)
                                   : listen_once(local_address(listeners.front().get()), false);
    }
    make_lasting(name, listener.get());
    listeners.push_back(std::move(listener));
  }
  return listeners;
}

}  // namespace lockstep
