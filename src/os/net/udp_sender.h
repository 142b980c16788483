#pragma once

// Crossing the kernel is most of a relay's cost. So datagrams are queued, and sent in order in few
// system calls. A run of equal sizes to one address crosses as one packet, where the kernel and the
// card can split it.

#include <sys/socket.h>

#include <array>
#include <memory>
#include <unordered_set>
#include <vector>

#include "core/base/bytes.h"
#include "os/net/local_lines.h"
#include "os/net/socket_address.h"
#include "os/net/udp_socket.h"

namespace lockstep {

/// Datagrams that never left this machine.
struct SendFailures {
  std::uint64_t datagrams = 0;
  /// The errno and the destination of the last.
  int error = 0;
  Address to;
};

class UdpSender {
 public:
  /// `socket` must outlive this.
  explicit UdpSender(const UdpSocket& socket);

  /// Room for one datagram, which the caller fills before its next call.
  MutableBytes add(const Address& to, size_t size, const Origin& from = {});

  /// Sends what the kernel has room for, and never blocks.
  void flush();
  /// Whether flush() left some behind: call it again when the socket is writable.
  [[nodiscard]] bool blocked() const { return blocked_; }

  /// Since its last call.
  SendFailures take_failures() { return std::exchange(failures_, {}); }

 private:
  /// What may wait for a blocked socket; past this, all of it is dropped as stale.
  static constexpr size_t kQueueBytes = size_t{4} << 20U;
  static constexpr size_t kBatch = 64;

  /// Datagrams of `segment_bytes` each, but for the last, which may be shorter.
  struct Run {
    Address to;
    Origin from;
    size_t offset = 0;
    size_t bytes = 0;
    size_t segment_bytes = 0;

    [[nodiscard]] size_t datagrams() const { return (bytes + segment_bytes - 1) / segment_bytes; }
    [[nodiscard]] bool can_take(size_t size) const;
  };
  struct Slot {
    SocketAddress to;
    iovec buffer{};
    alignas(cmsghdr) std::array<char, 64> control{};
  };

  void make_room(size_t size);
  msghdr describe(const Run& run, Slot& slot) const;
  /// Turns a run that the kernel would not segment into its datagrams.
  void split(size_t index);
  void count_failure(const Run& run, int error);

  int socket_;
  int family_;
  bool segmenting_;
  /// Where the kernel has refused. It depends on the route, so other peers keep the offload.
  std::unordered_set<Address> unsegmented_;
  bool blocked_ = false;
  std::unique_ptr<std::array<std::uint8_t, kQueueBytes>> memory_;
  size_t used_ = 0;
  std::vector<Run> runs_;
  std::array<Slot, kBatch> slots_{};
  std::array<mmsghdr, kBatch> messages_{};
  SendFailures failures_;
};

}  // namespace lockstep
