#pragma once

// Crossing the kernel is most of a relay's cost. So datagrams are queued, and sent in order in few
// system calls. A run of equal sizes to one address crosses as one packet, where the kernel and the
// card can split it.
//
// Linux charges a packet to its socket until it has left the card, so one stalled interface, or one
// neighbour that does not answer ARP, can fill a socket that all peers share. A peer that finds it
// full therefore gets a siding: a socket of its own on the same port. Only the peers whose packets
// are really stuck then fill theirs, and nothing here needs to know the routes.

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <map>
#include <memory>
#include <unordered_set>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/time.h"
#include "os/net/datagram_batch.h"
#include "os/net/socket_address.h"
#include "os/net/udp_socket.h"

namespace lockstep {

/// Datagrams that never left this machine.
struct SendFailures {
  std::uint64_t datagrams = 0;
  /// The errno and the destination of the last. ENOBUFS means that it waited too long for room.
  int error = 0;
  Address to;

  void operator+=(const SendFailures& later) {
    if (later.datagrams > 0) *this = {datagrams + later.datagrams, later.error, later.to};
  }
};

class UdpSender {
 public:
  using Way = std::pair<Address, Origin>;

  /// `socket` must outlive this.
  explicit UdpSender(const UdpSocket& socket);

  /// Room for one datagram, or for up to `most` in a row. The caller fills it before its next call.
  MutableBytes add(const Address& to, size_t size, const Origin& from = {}, size_t most = 1);
  /// The next datagram does not join the run of the last.
  void end_run() { own_.end_run(); }
  /// Sends a batch that was laid out elsewhere, and copies what has to wait for room.
  void send(const DatagramBatch& batch);

  /// Sends what the kernel has room for, and never blocks.
  void flush();
  /// Appends what to wait for before calling flush() again: nothing, unless datagrams are waiting.
  void watch(std::vector<pollfd>& watched) const;
  /// Whether datagrams for `to` are waiting for room in the kernel.
  [[nodiscard]] bool is_full(const Address& to, const Origin& from = {}) const;
  /// Those that are, in order.
  [[nodiscard]] std::vector<Way> full_ways() const;
  [[nodiscard]] bool has_sidings() const { return !sidings_.empty(); }

  /// Since its last call.
  SendFailures take_failures() { return std::exchange(failures_, {}); }

 private:
  static constexpr size_t kBatch = 64;

  /// A run's own copy of its bytes, while it waits in a siding.
  struct Kept {
    Bytes bytes;
    LocalTime since;
  };
  struct Run : DatagramBatch::Run {
    std::shared_ptr<Kept> kept;
  };
  struct Siding {
    UdpSocket socket;
    std::vector<Run> waiting;
    /// Since the last close_sidings().
    bool was_used = true;
  };
  struct Slot {
    SocketAddress to;
    iovec buffer{};
    alignas(cmsghdr) std::array<char, 64> control{};
  };

  /// Sends from the front of `runs` until the socket is full, and leaves the rest.
  void send(const UdpSocket& socket, std::vector<Run>& runs);
  /// Opens the run's siding if it has none.
  void send_aside(const Run& run);
  void send_waiting(LocalTime now, Siding& siding);
  /// Closes those that are no longer needed.
  void close_sidings();
  msghdr describe(const Run& run, Slot& slot) const;
  /// Turns a run that the kernel will not segment into its datagrams.
  static void split(std::vector<Run>& runs, size_t index);
  void count_failure(const Run& run, int error);

  const UdpSocket& socket_;
  bool segmenting_;
  /// Where the kernel has lately refused. It depends on the route, so other peers keep the offload.
  std::unordered_set<Address> unsegmented_;
  /// What add() has laid out.
  DatagramBatch own_;
  /// Those of the batch that is being sent.
  std::vector<Run> runs_;
  std::map<Way, Siding> sidings_;
  /// When refusals are next forgotten, and sidings closed.
  LocalTime review_at_ = kLongAgo;
  std::array<Slot, kBatch> slots_{};
  std::array<mmsghdr, kBatch> messages_{};
  SendFailures failures_;
};

}  // namespace lockstep
