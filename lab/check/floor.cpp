#include "lab/check/floor.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace lockstep::lab {
namespace {

/// The share of frames that an edge may miss.
constexpr double kMayMiss = 0.001;
/// IPv4 and UDP, a tag and a counter: what any authenticated packet must bear.
constexpr double kLeastHeadBytes = 28 + 16 + 4;
constexpr double kNever = std::numeric_limits<double>::infinity();

/// A way for frames to reach a node. Times are in milliseconds.
struct Way {
  /// Propagation from the source.
  double delay = kNever;
  /// The thinnest uplink on the way, in bits a second.
  double narrowest = kNever;
  PathDraw last_hop;
  Duration way_back{};
  /// Tells one last hop from another.
  std::pair<std::uint64_t, std::uint64_t> ends;
};

/// One state of the network: all is well, or some servers are silent.
class Map {
 public:
  Map(const World& world, std::vector<bool> silent, double frame_bits)
      : world_(world), silent_(std::move(silent)), frame_bits_(frame_bits) {
    ways_.resize(world.first_edge());
    for (NodeIndex node = 0; world.nodes()[node].role == Role::kSource; ++node) {
      ways_[node] = {{.delay = 0}};
    }
    // Each round finds the ways that are one hop longer. A longer way is kept if it is wider.
    for (bool found = true; std::exchange(found, false);) {
      for (NodeIndex node = 0; node < world.first_edge(); ++node) {
        for (const Way& way : ways_to(node)) found |= keep_if_useful(ways_[node], way);
      }
    }
  }

  [[nodiscard]] std::vector<Way> ways_to(NodeIndex node) const {
    std::vector<Way> ways;
    for (NodeIndex from = 0; from < world_.first_edge(); ++from) {
      if (from == node || silent_[from]) continue;
      for (Line out = 0; out < world_.nodes()[from].lines; ++out) {
        for (Line in = 0; in < world_.nodes()[node].lines; ++in) {
          const PathDraw hop = world_.path({from, out}, {node, in});
          const Duration back = world_.path({node, in}, {from, out}).delay;
          for (const Way& way : ways_[from]) {
            ways.push_back({way.delay + to_ms(hop.delay),
                            std::min(way.narrowest, uplink(from)),
                            hop,
                            back,
                            {world_.key({from, out}), in}});
          }
        }
      }
    }
    return ways;
  }

  /// A frame's end is known when the next begins, and the packet that says so meets jitter. A large
  /// frame may still be leaving by then, since its packets are passed on as they come.
  [[nodiscard]] double latency_by(NodeIndex edge, const Way& way) const {
    const double end_known =
        (1000 / world_.scenario().feed.fps) - (way.last_hop.spec->jitter_ms * std::log(kMayMiss));
    const NodeSpec& spec = world_.nodes()[edge];
    const double rate = std::min(way.narrowest, spec.downlink_bps.value_or(kNever) * spec.lines);
    return way.delay + std::max(end_known, 1000 * frame_bits_ / rate) - to_ms(kWindow);
  }

  /// Nothing reaches an edge that is cut off, so it owes nothing.
  [[nodiscard]] double least_latency() const {
    double latency = 0;
    std::vector<double> delays;
    for (NodeIndex edge = world_.first_edge(); edge < world_.size(); ++edge) {
      double least = kNever;
      double delay = kNever;
      for (const Way& way : ways_to(edge)) {
        least = std::min(least, latency_by(edge, way));
        delay = std::min(delay, way.delay);
      }
      if (least == kNever) continue;
      latency = std::max(latency, least);
      delays.push_back(delay);
    }
    // The furthest n edges need n copies, which must all pass the uplinks in what time is left.
    double uplinks = 0;
    for (NodeIndex node = 0; node < world_.first_edge(); ++node) {
      if (!silent_[node]) uplinks += uplink(node);
    }
    std::ranges::sort(delays, std::greater{});
    for (double copies = 0; const double delay : delays) {
      latency =
          std::max(latency, delay + (1000 * ++copies * frame_bits_ / uplinks) - to_ms(kWindow));
    }
    return latency;
  }

 private:
  static bool keep_if_useful(std::vector<Way>& kept, const Way& way) {
    const bool is_useful = std::ranges::all_of(kept, [&](const Way& other) {
      return way.delay < other.delay || way.narrowest > other.narrowest;
    });
    if (is_useful) kept.push_back(way);
    return is_useful;
  }

  [[nodiscard]] double uplink(NodeIndex node) const {
    const NodeSpec& spec = world_.nodes()[node];
    return spec.uplink_bps.value_or(kNever) * spec.lines;
  }

  const World& world_;
  std::vector<bool> silent_;
  double frame_bits_;
  /// To each source and relay.
  std::vector<std::vector<Way>> ways_;
};

/// Packets sent for each that arrives. Senders that cannot hear of a burst in time must always send
/// as if one of the `paths` had one.
double sends_for_one(const Way& way, bool can_ask, size_t paths) {
  const double steady = way.last_hop.loss;
  const BurstSpec burst = way.last_hop.spec->burst.value_or(BurstSpec{.mean_gap = 1s});
  const double worst = std::max(steady, burst.loss);
  const double share = to_seconds(burst.length) / to_seconds(burst.length + burst.mean_gap);
  const double paid_for = can_ask || share <= kMayMiss ? share : 1 / static_cast<double>(paths);
  return 1 / (1 - std::lerp(steady, worst, paid_for));
}

/// Nothing if some edge is out of reach at this latency. Relays' own feeds are left out.
std::optional<double> least_wire(const World& world, const Map& map) {
  const double latency = to_ms(world.scenario().latency);
  double sends = 0;
  for (NodeIndex edge = world.first_edge(); edge < world.size(); ++edge) {
    double least = kNever;
    std::vector<Way> ways = map.ways_to(edge);
    std::erase_if(ways, [&](const Way& way) { return map.latency_by(edge, way) > latency; });
    std::set<decltype(Way::ends)> paths;
    for (const Way& way : ways) paths.insert(way.ends);
    for (const Way& way : ways) {
      const double asked = way.delay + to_ms(way.way_back + way.last_hop.delay - kWindow);
      least = std::min(least, sends_for_one(way, asked <= latency, paths.size()));
    }
    sends += least;
  }
  if (sends == kNever) return std::nullopt;
  const auto packet = static_cast<double>(kDefaultPacketBytes);
  return sends / (world.size() - world.first_edge()) * packet / (packet - kLeastHeadBytes);
}

/// Frames that are larger still are so few that an edge may miss them.
double largest_owed_bits(const Record& record, Measured measured) {
  std::vector<std::uint32_t> sizes;
  for (size_t slot = measured.begin; slot < measured.end; ++slot) {
    sizes.push_back(record.slots[slot].any().size);
  }
  std::ranges::sort(sizes, std::greater{});
  return 8.0 * sizes[static_cast<size_t>(kMayMiss * static_cast<double>(sizes.size()))];
}

bool silences(const Fault& fault) {
  using enum FaultKind;
  return std::ranges::count(std::array{kKill, kPause, kIsolate, kMute, kDeafen}, fault.kind) > 0;
}

}  // namespace

std::optional<Floor> floor_of(const Record& record, Measured measured) {
  const World& world = *record.world;
  if (measured.begin == measured.end || world.first_edge() == world.size()) return std::nullopt;
  const double frame_bits = largest_owed_bits(record, measured);
  const Map sound(world, std::vector<bool>(world.size()), frame_bits);
  Floor floor{.latency_ms = sound.least_latency(), .wire = least_wire(world, sound)};

  std::set<std::vector<bool>> failures;
  for (const Fault& fault : record.faults) {
    const Duration length = std::min(fault.end, world.measured_end()) - fault.begin;
    const bool counts = to_seconds(length) > kMayMiss * to_seconds(world.scenario().length);
    if (silences(fault) && counts && fault.target < world.first_edge())
      failures.insert(fault.nodes);
  }
  for (const std::vector<bool>& silent : failures) {
    floor.latency_ms = std::max(floor.latency_ms, Map(world, silent, frame_bits).least_latency());
  }
  return floor;
}

}  // namespace lockstep::lab
