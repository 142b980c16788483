#include "os/net/baton.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "os/net/inheritance.h"

namespace lockstep {
namespace {

/// Twice the largest datagram that an output can hold back.
constexpr size_t kMostStateBytes = size_t{128} << 10U;

}  // namespace

Baton Baton::for_successor(const std::string& name) {
  std::array<int, 2> ends{};
  checked(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, ends.data()),
          "cannot hand an output over");
  Baton baton;
  baton.passing_end_ = FileDescriptor(ends[0]);
  baton.taking_end_ = FileDescriptor(ends[1]);
  make_lasting(name, baton.descriptor());
  return baton;
}

Baton Baton::from_predecessor(const std::string& name) {
  Baton baton;
  LastingSocket inherited = take_inherited(name);
  baton.taking_end_ = std::move(inherited.socket);
  baton.bulk_ = std::move(inherited.history);
  return baton;
}

void Baton::pass(ByteView state, ByteView bulk) const {
  if (!bulk.empty()) add_to_history(descriptor(), bulk);
  send(passing_end_.get(), state.data(), state.size(), MSG_NOSIGNAL);
  // If the successor takes it and then fails, the program after that must not wait.
  shutdown(passing_end_.get(), SHUT_WR);
}

Bytes Baton::bulk() const { return read_history(bulk_); }

Bytes Baton::take() {
  Bytes state(kMostStateBytes);
  state.resize(std::max<ssize_t>(recv(descriptor(), state.data(), state.size(), 0), 0));
  *this = {};
  return state;
}

}  // namespace lockstep
