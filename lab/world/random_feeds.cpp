// The judge owes a feed wherever each line on its way has room for it once. So the relays that no
// fault touches are given room for every copy, and paths leave time to learn of a fault and repair.

#include "lab/world/random_feeds.h"

#include <algorithm>
#include <utility>

#include "lab/world/scenario_text.h"

namespace lockstep::lab {
namespace {

constexpr double kSeconds = 20;
/// It leaves time to see whether a line stays flooded.
constexpr double kLastFault = kSeconds - 7;
constexpr double kLongestRoundTripMs = 260;
/// Capacity is planned so: each copy of a feed costs this many times its rate.
constexpr double kCostOfACopy = 1.5;
/// Frames are no smaller, or their signatures and heads would take the room that a line has left.
constexpr double kLeastMbitAFrame = 0.02;

class FeedsWriter : ScenarioText {
 public:
  explicit FeedsWriter(std::uint64_t seed)
      : ScenarioText(Random(mix(seed) + stable_hash("feeds"))), seed_(seed) {}

  std::string write() {
    // Most worlds have few feeds, and so are quick.
    const auto feeds = static_cast<size_t>(4 * std::pow(65 / 4.0, std::pow(uniform(), 3)));
    place_nodes(feeds);
    line("# A world of {} feeds, made from its seed.\nseconds = {}", feeds, kSeconds);
    line("seed = {}\nlatency_ms = 1200", seed_);
    write_feeds(feeds);
    line("\n[clocks]\noffset_ms = [-2000, 2000]\ndrift_ppm = [-50, 50]");
    write_hosts();
    for (size_t one = 0; one < regions_.size(); ++one) {
      for (size_t other = one; other < regions_.size(); ++other)
        write_path(regions_[one], regions_[other]);
    }
    write_server_faults();
    for (const Region& region : regions_) {
      for (std::uint64_t site = 0; site < region.edges; ++site) write_site_faults(region, site);
    }
    return text();
  }

 private:
  struct Region {
    std::string name;
    std::uint64_t relays = 0;
    std::uint64_t edges = 0;
    bool twins = false;
    /// Of all the feeds that each of its edges takes.
    double mbps = 0;
  };

  void place_nodes(size_t feeds) {
    regions_.resize(3 + below(3));
    for (char name = 'a'; Region & region : regions_) {
      region = {.name = std::string(1, name++),
                .edges = 1 + below(feeds < 12 ? 2 : 1),
                .twins = chance(0.15)};
    }
    for (const size_t relays = 2 + below(4); relays_.size() < relays;) {
      Region& region = regions_[below(regions_.size())];
      relays_.push_back(fmt::format("{}-relay-{}", region.name, region.relays++));
    }
    // Relays fail from the end of this list, so a region's go one after another or together.
    std::ranges::sort(relays_);
    sound_relays_ = 1 + below(relays_.size());
    has_standby_ = chance(0.3);
  }

  void write_feeds(size_t feeds) {
    const double usual_mbps = feeds < 12 ? span(0.4, 1.5) : 0.3;
    const bool has_hub = chance(0.4);
    for (size_t feed = 0; feed < feeds; ++feed) {
      // Names say nothing of the order.
      feed == 0
          ? line("\n[feed]")
          : line("\n[[extra_feed]]\nname = \"{}{}\"", static_cast<char>('a' + below(26)), feed);
      const double mbps = write_stream(usual_mbps);
      all_mbps_ += mbps;
      const double popularity = chance(0.1) ? 1 : 1 / static_cast<double>(1 + feed);
      const Region& taker = one_of(regions_);
      std::vector<std::string> takers;
      for (Region& region : regions_) {
        const bool is_hub = has_hub && &region == &regions_.front();
        if (!chance(popularity) && &region != &taker && !is_hub) continue;
        takers.push_back(region.name);
        region.mbps += mbps;
      }
      if (feed > 0) line("regions = [\"{}\"]", fmt::join(takers, "\", \""));
    }
  }

  /// Returns its rate. Every group of pictures lasts one or two seconds, so keyframes fall
  /// together.
  double write_stream(double usual_mbps) {
    const int fps = chance(0.1) ? one_of<int>({5, 120}) : one_of<int>({24, 25, 25, 30, 50, 60});
    const double wanted = usual_mbps * one_of<double>({1, 1, 1, 1, 2, 2.5, 6});
    const double mbps = std::ceil(100 * std::max(wanted, fps * kLeastMbitAFrame)) / 100;
    line("mbps = {}\nfps = {}\nkeyframe_every = {}", mbps, fps, fps * one_of<int>({1, 1, 2}));
    line("keyframe_weight = {:.1f}", 1 + (fps * span(0.06, 0.22)));
    line("size_spread = {:.2f}", between(0.05, 0.3));
    line("paced = {}", chance(0.2));
    return mbps;
  }

  /// The sound relays serve every edge, and pass each feed on once among themselves.
  [[nodiscard]] double relay_mbps() const {
    double copies_mbps = all_mbps_;
    for (const Region& region : regions_)
      copies_mbps += region.mbps * static_cast<double>(region.edges * (region.twins ? 2 : 1));
    return kCostOfACopy * copies_mbps / static_cast<double>(sound_relays_);
  }

  void write_hosts() {
    line("\n[source]\nregion = \"{}\"\nstandby = {}", one_of(regions_).name, has_standby_);
    line("uplink_mbps = {:.2f}", all_mbps_ * span(1.7, 6));
    relays_sag_ = chance(0.2);
    for (const Region& region : regions_) {
      line("\n[[region]]\nname = \"{}\"\nrelays = {}\nedges = {}\ntwins = {}", region.name,
           region.relays, region.edges, region.twins);
      if (!relays_sag_) line("relay_uplink_mbps = {:.2f}", relay_mbps() * span(1, 2.5));
      if (chance(0.3)) line("edge_downlink_mbps = {:.2f}", region.mbps * span(kCostOfACopy, 3));
    }
  }

  void write_path(const Region& one, const Region& other) {
    line("\n[[path]]\nbetween = [\"{}\", \"{}\"]", one.name, other.name);
    line("asymmetry = [-0.05, 0.05]\njitter_ms = 2");
    if (&one == &other) return line("rtt_ms = [8, {:.0f}]\nloss = [0.005, 0.03]", between(20, 70));
    const double longest = between(60, kLongestRoundTripMs);
    line("rtt_ms = [{:.0f}, {:.0f}]\nloss = [0.03, 0.07]", 0.8 * longest, longest);
    line("burst = {{ loss = 0.3, ms = 500, every_s = 20 }}");
  }

  /// By a plain queue, a token bucket or a policer.
  void throttle(double at, std::string_view node, double mbps, double length = 0) {
    fault(at, "throttle", node, length);
    line("mbps = {:.2f}", mbps);
    const bool has_bucket = chance(0.4);
    // From 10 to 200 ms of the line's rate.
    if (has_bucket) line("bucket_kb = {:.0f}", std::max(16.0, mbps / 8 * span(10, 200)));
    has_bucket&& chance(0.5) ? line("policer = true") : line("queue_ms = {:.0f}", span(20, 150));
  }

  /// None is mended.
  void write_server_faults() {
    double at = between(0, 3);
    const auto next_time = [&] { return std::exchange(at, at + between(1.5, 3)); };
    if (relays_sag_) {
      const double mbps = relay_mbps() * span(1, 1.5);
      throttle(next_time(), "*-relay-*", mbps);
    }
    for (size_t relay = relays_.size(); relay-- > sound_relays_;) {
      const bool with_next = relay > sound_relays_ && relays_[relay][0] == relays_[relay - 1][0];
      write_relay_fault(with_next && chance(0.5) ? at : next_time(), relays_[relay]);
    }
    if (has_standby_ && chance(0.7)) fault(next_time(), "kill", "source", 0);
    if (!chance(0.25)) return;
    // Both sources, as when the venue's line sags.
    const double mbps = all_mbps_ * span(0.8, 3);
    throttle(next_time(), "s[ot]*", mbps);
  }

  void write_relay_fault(double at, std::string_view relay) {
    if (chance(0.15)) return throttle(at, relay, all_mbps_ * span(0.3, 2));
    const std::string action = one_of<std::string>({"kill", "kill", "kill", "mute", "cut"});
    fault(at, action, relay, 0);
    if (action == "cut") line("peer = \"s[ot]*\"");
  }

  void write_site_faults(const Region& region, std::uint64_t site) {
    const std::string edge = fmt::format("{}-edge-{}", region.name, site);
    const double at = between(0, kLastFault);
    if (chance(0.25)) {
      const double mbps = region.mbps * span(0.5, 2.5);
      const double length = chance(0.3) ? span(1, 8) : 0;
      throttle(length == 0 && chance(0.3) ? -11 : at, edge, mbps, length);
    } else if (chance(0.1)) {
      fault(at, "kill", edge, span(0.3, 3));
    }
    if (region.twins && chance(0.5))
      fault(between(0, kLastFault), "kill", fmt::format("{}-twin-{}", region.name, site), 0);
  }

  std::uint64_t seed_;
  std::vector<Region> regions_;
  std::vector<std::string> relays_;
  size_t sound_relays_ = 0;
  bool has_standby_ = false;
  /// Their uplinks are not stated, and fall to little more than is needed.
  bool relays_sag_ = false;
  double all_mbps_ = 0;
};

}  // namespace

std::string random_feeds(std::uint64_t seed) { return FeedsWriter(seed).write(); }

}  // namespace lockstep::lab
