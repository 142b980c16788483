#pragma once

// An SRT peer keeps a dead connection for five seconds, and only then calls again or serves the
// next caller. A node that is killed cannot hang up, so its next run does, by what the last one
// stored.
//
// That takes the peer's socket id. Every packet to the peer bears it, but none from there, and
// libsrt does not tell it. So it is read from the copies of sent packets with which the kernel
// returns their time stamps. Where the kernel gives none, the peer waits as it would anyway.

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/time.h"
#include "os/net/inheriting_mutex.h"
#include "os/net/udp_socket.h"

namespace lockstep::io {

struct SrtConnection {
  Address own;
  Address peer;
  /// As it is on the wire.
  std::array<std::uint8_t, 4> peer_id{};

  auto operator<=>(const SrtConnection&) const = default;
  /// This is stored, so it must never change.
  static auto fields(auto& self) { return std::tie(self.own, self.peer, self.peer_id); }
};

/// Notes the connections of one socket, and ends those that it had in the last run. The kernel
/// keeps one queue of copies for a socket, so all calls from it share one of these, from any
/// thread.
class SrtPeers {
 public:
  /// Keeps a receiver on record for as long as it lives.
  using Hold = std::shared_ptr<const Address>;

  /// libsrt sends by `socket`, which has `called` one peer or is bound to one address.
  explicit SrtPeers(UdpSocket socket, std::optional<Address> called = {});
  /// For a call from a port that libsrt has bound, and may use for other calls too. Null if its
  /// socket cannot be found.
  static std::shared_ptr<SrtPeers> of_shared_port(const Address& own, const Address& called);
  ~SrtPeers();
  SrtPeers(const SrtPeers&) = delete;
  SrtPeers& operator=(const SrtPeers&) = delete;

  [[nodiscard]] const UdpSocket& socket() const { return socket_; }
  /// Call it many times a second. It never blocks.
  void tend(LocalTime now);
  /// The same for each of the many calls that may share it.
  void tend_if_due(LocalTime now);
  /// The socket is about to call that peer too.
  void note_call(const Address& called);
  /// The socket's only call to that peer has ended, and the socket may not be tended again.
  void end_call(LocalTime now, const Address& called);
  /// That caller is about to be answered, and the answer bears its id. The next packet to it may be
  /// a second away, and a hub could not copy all that it sends to the others meanwhile.
  void expect(LocalTime now, const Address& caller);
  /// For a connection that has just been made. Copies take room from what the socket
  /// receives, so while it has such receivers they are made only until each one's id is known.
  [[nodiscard]] Hold hold(LocalTime now, const Address& receiver);

 private:
  struct Receiver {
    std::weak_ptr<const Address> hold;
    LocalTime sought_until;
  };

  struct Expected {
    LocalTime until;
    std::optional<SrtConnection> connection;
  };

  void make_copies(bool wanted);
  void read_copies(LocalTime now);
  void forget(const Address& peer);
  void follow_receivers(LocalTime now);
  void note_sent(LocalTime now, ByteView packet);
  void hang_up_on_former(LocalTime now);

  UdpSocket socket_;
  Address own_ = socket_.address();
  InheritingMutex mutex_;
  std::set<Address> called_;
  /// When each was last sent something.
  std::map<SrtConnection, LocalTime> present_;
  /// How often each has been hung up on. Nothing confirms that, and it may be lost.
  std::map<SrtConnection, int> former_;
  LocalTime hang_up_at_ = kLongAgo;
  std::map<Address, Receiver> receivers_;
  std::map<Address, Expected> expected_;
  std::atomic<LocalTime> tended_at_ = kLongAgo;
  bool makes_copies_ = false;
};

// For all of the program's sockets, from any thread.

/// Takes up what take_unsaved_srt_peers() gave before a restart.
void restore_srt_peers(ByteView saved);
/// What to store, if that has changed since the last call.
std::optional<Bytes> take_unsaved_srt_peers();

}  // namespace lockstep::io
