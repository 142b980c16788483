#pragma once

#include <deque>
#include <unordered_map>

#include "lab/real/courier.h"
#include "lab/real/loopback.h"
#include "lab/real/poller.h"
#include "lab/world/download.h"
#include "os/net/udp_receiver.h"

namespace lockstep::lab {

/// Carries real UDP packets between processes on this machine as the scenario's network would.
///
/// On each line a node has a private address, and is known to the others by a public one, which is
/// a socket of the emulator. What A sends to B's public address reaches B's private one from A's
/// public one, so every address that a node learns, from a packet or from another node, leads back
/// here. Delays run from the kernel's stamp on the sending, and so do not depend on when we read
/// it.
class Emulator {
 public:
  /// Sees each packet that will arrive, in the order of sending, on the emulator's thread.
  using Observer = std::function<void(TrueTime sent, const Parcel&)>;

  /// Packets from unknown addresses are taken as the `unbound` node's, if there is one.
  Emulator(const World& world, const TrueClock& clock, Loopback& loopback,
           std::optional<NodeIndex> unbound = {}, Observer observer = {});

  [[nodiscard]] Address private_address(NodeIndex node, Line line = 0) const {
    return sites_[node].inside.at(line);
  }
  [[nodiscard]] Address public_address(NodeIndex node, Line line = 0);

  void begin_fault(const Fault& fault);
  void end_fault(const Fault& fault);

  [[nodiscard]] PortCounters counters(NodeIndex node);
  /// Bytes in measured time, by the fault's id.
  [[nodiscard]] std::map<std::uint32_t, std::uint64_t> downloaded();
  [[nodiscard]] Lateness lateness();
  /// Packets lost because the emulator fell behind, not because the scenario said so.
  [[nodiscard]] std::uint64_t overflows() const;

 private:
  /// A public address, present or past.
  struct Face {
    Face(NodeLine its_owner, const Address& where)
        : owner(its_owner), address(where), socket(where) {}

    NodeLine owner;
    Address address;
    UdpSocket socket;
    UdpReceiver receiver{socket};
    std::atomic<bool> retired = false;
  };
  struct Site {
    Site(const World& world, NodeIndex node) : port(world, node) {}

    /// By line, as are the faces.
    std::vector<Address> inside;
    std::mutex mutex;
    Port port;
    std::array<Face*, kMostLines> faces{};
    /// The port's time must not go back.
    TrueTime latest = kNodesStart;
  };

  Address fresh_address();
  void move_node(const Fault& fault);
  void show_face(NodeLine end, const Address& address);
  void work(const std::stop_token& stop);
  void collect(Face& face);
  MutableBytes copy_to_slab(ByteView bytes);
  void route(Parcel parcel);
  void run_downloads(TrueTime end);
  std::optional<TrueTime> admit(const Parcel& parcel);

  TrueClock clock_;
  Loopback& loopback_;
  bool ipv6_;
  std::optional<NodeIndex> unbound_;
  Observer observer_;
  std::deque<Site> sites_;
  std::deque<Face> faces_;
  std::unordered_map<Address, NodeLine> by_private_address_;
  Poller<Face> poller_;
  std::deque<Courier> couriers_;
  /// Their segments are never really sent: they only take their places in the queues.
  std::mutex downloads_mutex_;
  std::deque<Download> downloads_;
  std::vector<Download*> running_downloads_;

  // The thread's own. Until it is routed, a parcel's `due` is when it was sent.
  std::vector<Parcel> collected_;
  std::vector<std::vector<Parcel>> outboxes_;
  /// An allocation for each packet would take a quarter of the thread's time.
  using Slab = std::array<std::uint8_t, 65'536>;
  std::shared_ptr<Slab> slab_;
  MutableBytes slab_room_;
  std::uint64_t serial_ = 0;
  /// No download has work before this. It is found afresh in each sweep.
  TrueTime next_download_ = kEndOfTime;
  std::jthread thread_;
};

/// Datagrams that the kernel dropped because this socket's buffer was full.
std::uint64_t overflows_of(const UdpSocket& socket);

}  // namespace lockstep::lab
