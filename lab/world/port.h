#pragma once

#include <array>

#include "lab/world/flood_meter.h"
#include "lab/world/world.h"

namespace lockstep::lab {

inline constexpr size_t kIpv4UdpBytes = 28;

/// What becomes of one packet.
struct Passage {
  /// 0 if it is lost, and 2 if it is duplicated.
  std::uint8_t copies = 0;
  TrueTime arrival{};
  /// Counted from the start of the UDP payload.
  std::optional<size_t> flipped_bit;

  void corrupt(MutableBytes payload) const {
    if (flipped_bit)
      payload[*flipped_bit / 8] ^= static_cast<std::uint8_t>(1U << (*flipped_bit % 8));
  }
};

/// What one line was offered in measured time, while a throttle lasted.
struct ThrottleLoad {
  std::uint32_t fault_id = 0;
  Line line = 0;
  Offered in;
  Offered out;
};

struct PortCounters {
  /// Bytes include IP and UDP headers, and packets that were then lost.
  std::uint64_t bytes_sent = 0;
  /// The rest count measured time only.
  std::uint64_t measured_bytes_sent = 0;
  std::uint64_t measured_packets_sent = 0;
  std::uint64_t dropped_by_uplink = 0;
  /// By line: what got through to the node.
  std::array<std::uint64_t, kMostLines> measured_bytes_received{};
  /// Of those, on all lines, from edges.
  std::uint64_t measured_bytes_from_edges = 0;
  std::vector<ThrottleLoad> throttles;
  /// By line, under throttles and stated caps alike.
  std::array<Pressure, kMostLines> pressure_in;
  std::array<Pressure, kMostLines> pressure_out;
};

/// Which of their addresses the two ends of a packet use.
struct Faces {
  Face from = Face::kUsual;
  Face to = Face::kUsual;
  Line from_line = 0;
  Line to_line = 0;
};

/// Bursts of loss. Copies made from the same seed agree without sharing anything.
class Bursts {
 public:
  Bursts(const std::optional<BurstSpec>& spec, Random random);
  /// 0 outside a burst. `now` never goes back.
  double loss_at(TrueTime now);
  /// The beginning and end of each burst to come, if they lose everything.
  std::vector<std::pair<TrueTime, TrueTime>> blackouts_until(TrueTime end);

 private:
  BurstSpec spec_;
  Random random_;
  TrueTime begin_ = kEndOfTime;
};

/// Those of the pair of lines, and of each end.
std::array<Bursts, 3> bursts_on_path(const World& world, NodeLine from, NodeLine to);

/// One node's attachment to the network: its lines, its NAT, and its paths to the others. Ports
/// share nothing that changes, so each may live on a thread of its own. Sizes are of UDP payloads.
///
/// Call send() on the sender's port, and at the arrival time receive() on the receiver's.
class Port {
 public:
  Port(const World& world, NodeIndex node);

  /// Tell every port of every fault, no later than it begins. It ends by itself.
  void add_fault(const Fault& fault);

  Passage send(TrueTime now, NodeIndex to, size_t size, Faces faces = {});
  /// When the packet reaches the node's socket, or nothing if it does not.
  std::optional<TrueTime> receive(TrueTime now, NodeIndex from, size_t size, Faces faces = {});

  // The same for other traffic on the node's lines, which is not counted and has its way through
  // the NAT. With no `to`, the answer is when the packet has left the line.
  std::optional<TrueTime> send_other(TrueTime now, Line line, std::optional<NodeLine> to,
                                     size_t ip_bytes);
  std::optional<TrueTime> receive_other(TrueTime now, Line line, size_t ip_bytes);

  [[nodiscard]] bool is_measured(TrueTime now) const {
    return now >= kMeasuredStart && now < measured_end_;
  }
  [[nodiscard]] const PortCounters& counters() const { return counters_; }

 private:
  struct Route {
    Line line;
    NodeIndex to;
    PathDraw path;
    Random random;
    std::array<Bursts, 3> bursts;
    TrueTime last_arrival = kNodesStart;
    /// Through a NAT, by the other end's face.
    std::array<TrueTime, 2> last_sent{TrueTime{-kForever}, TrueTime{-kForever}};
    // With the faults in force.
    double loss = 0;
    Duration delay{};
    size_t largest_ip_bytes = 0;
  };
  struct Direction {
    LineQueue queue;
    /// The fault whose limit the queue has.
    std::optional<std::uint32_t> throttle;
    /// There is one while the queue has a limit.
    std::optional<FloodMeter> flood;
  };
  struct LineState {
    Direction out;
    Direction in;
    bool down = false;
    /// Places in PortCounters::throttles, of those in force.
    std::vector<size_t> meters;
  };

  std::uint32_t& route_place(Line line, NodeLine to);
  Route& route_to(Line line, NodeLine to);
  void follow_faults(TrueTime now);
  void follow_line_faults(Line line);
  void limit(Line line, bool inward, const Fault* throttle);
  void apply_faults(Route& route) const;
  static Passage travel(Route& route, TrueTime departure, size_t size);

  const World* world_;
  NodeIndex node_;
  size_t header_bytes_;
  TrueTime measured_end_;
  std::vector<LineState> lines_;
  std::vector<Route> routes_;
  /// By line, peer and the peer's line: one more than the place in routes_, or 0.
  std::vector<std::uint32_t> route_places_;

  std::vector<Fault> faults_;
  TrueTime faults_applied_at_ = kNodesStart;
  TrueTime next_change_ = kNodesStart;
  bool isolated_ = false;
  /// When the NAT last forgot its mappings.
  TrueTime nat_reset_ = kNodesStart;
  PortCounters counters_;
};

}  // namespace lockstep::lab
