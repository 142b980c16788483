#include "lab/world/random_world.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <vector>

#include "lab/world/line_troubles.h"
#include "lab/world/random_feeds.h"
#include "lab/world/random_map.h"
#include "lab/world/random_split.h"
#include "lab/world/scenario_text.h"

namespace lockstep::lab {
namespace {

constexpr double kSeconds = 45;
constexpr double kLatencyMs = 1200;
/// Two long hops, one of them rerouted.
constexpr double kLongestTripMs = 440;
/// Capacity is planned so: each child costs this many feeds, with headers, repair and keyframes.
constexpr double kFeedsPerChild = 2;
/// From the end of one fault of a relay or source to the beginning of the next.
constexpr double kRest = 6;
constexpr double kTimeToRejoin = 2;

class WorldWriter : ScenarioText {
 public:
  WorldWriter(std::string_view kind, std::uint64_t seed, Lines lines, Rate rate)
      : ScenarioText(Random(mix(seed) + stable_hash(kind))),
        kind_(kind),
        seed_(seed),
        rate_(rate),
        line_dice_(mix(seed) + stable_hash(kind) + 1),
        real_lines_(lines == Lines::kReal && kind != "beyond") {}

  std::string write() {
    place_nodes();
    if (real_lines_ && line_dice_.chance(0.3)) second_lines_ = 0.6;
    const bool short_of_time = kind_ == "beyond" && chance(0.5);
    short_of_capacity_ = kind_ == "beyond" && !short_of_time;
    line("# A {} world, made from its seed.\nseconds = {}\nseed = {}", kind_, kSeconds, seed_);
    line("latency_ms = {:.0f}", short_of_time ? between(60, 200) : kLatencyMs);
    write_feed();
    write_source();
    write_regions();
    write_paths();
    if (kind_ == "takeover") write_takeovers();
    if (kind_ == "ailing") write_ailments();
    if (kind_ == "mixed") write_upstream_faults();
    if (kind_ != "beyond") write_side_faults();
    if (!real_lines_) return text();
    for (PlannedHost& host : hosts_) {
      const bool is_relay = std::ranges::count(relays_, host.name) > 0;
      host.restarts =
          restarted_.contains(host.name) || (is_relay && restarted_.contains("busiest-relay"));
    }
    return text() + draw_line_troubles(hosts_, kSeconds, budget_ms_, line_dice_);
  }

 private:
  struct Region {
    std::string name;
    std::uint64_t relays = 0;
    std::uint64_t edges = 0;
  };

  std::string word(const std::vector<std::string>& choices) { return one_of(choices); }

  [[nodiscard]] bool has_standby() const { return kind_ == "takeover" || kind_ == "ailing"; }

  void place_nodes() {
    regions_.resize(2 + below(4));
    for (size_t i = 0; i < regions_.size(); ++i) regions_[i].name = std::string(1, "abcde"[i]);
    const std::uint64_t relays = chance(0.1) ? below(2) : 2 + below(5);
    while (relays_.size() < relays) {
      Region& region = regions_[below(regions_.size())];
      relays_.push_back(fmt::format("{}-relay-{}", region.name, region.relays++));
    }
    const double unevenness = between(1, 4);
    const auto edges = static_cast<size_t>(span(3, 31));
    while (edges_.size() < edges) {
      const double place = std::pow(uniform(), unevenness);
      Region& region = regions_[static_cast<size_t>(place * static_cast<double>(regions_.size()))];
      edges_.push_back(fmt::format("{}-edge-{}", region.name, region.edges++));
    }
  }

  void write_feed() {
    mbps_ = one_of<double>({1, 1, 2, 2, 4, 8});
    const int fps = one_of<int>({24, 25, 30, 50, 60, 60, 60});
    line("\n[feed]\nmbps = {}\nfps = {}", mbps_, fps);
    const int every = fps * one_of<int>({1, 1, 2});
    const double weight = span(2, 20);
    line("keyframe_every = {}\nkeyframe_weight = {:.1f}", every, weight);
    // A large keyframe is half as large again as the mean one.
    budget_ms_ -= 1.5 * 1000 * weight * every / (every - 1 + weight) / fps / kFeedsPerChild;
    line("size_spread = {:.2f}", between(0.05, 0.35));
    line("paced = {}", chance(0.4));
    line("clock_ppm = {:.0f}", between(-30, 30));
    if (rate_ == Rate::kStepping) write_slate();
    line("\n[clocks]\noffset_ms = [-2000, 2000]\ndrift_ppm = [-50, 50]");
    line("\n[network]\nedges_reach_edges = {}", chance(0.85));
    line("ipv6 = {}", chance(0.3));
    line("join_one_relay = {}", chance(0.2));
  }

  void write_slate() {
    // Dice of its own, so that a seed's world is otherwise the same.
    Random dice(mix(seed_) + stable_hash(kind_) + 2);
    const double until = dice.between(12, kSeconds - 5);
    const double from = dice.chance(0.5) ? -60 : dice.between(0, until - 6);
    const double mbps = mbps_ / dice.between(5, 40);
    line("slate = {{ from_s = {:.2f}, until_s = {:.2f}, mbps = {:.3f}, full_keyframes = {} }}",
         from, until, mbps, dice.chance(0.3));
  }

  /// An uplink for `children`: ample, with little to spare, or too small.
  void write_uplink(std::string_view key, double children) {
    const double needed = std::max(children, 1.0) * kFeedsPerChild * mbps_;
    if (short_of_capacity_) {
      line("{} = {:.1f}", key, needed * between(0.15, 0.45));
    } else if (chance(0.7)) {
      line("{} = {:.1f}", key, needed * span(1.05, 5));
    }
  }

  bool write_lines(std::string_view key) {
    const bool two = line_dice_.chance(second_lines_);
    if (two) line("{} = 2", key);
    return two;
  }

  void plan_host(const std::string& name, double children, bool has_two_lines) {
    hosts_.push_back({.name = name,
                      .is_edge = children == 0,
                      .has_two_lines = has_two_lines,
                      .mbps = std::max(children, 1.0) * kFeedsPerChild * mbps_});
  }

  void write_source() {
    line("\n[source]\nregion = \"{}\"", one_of(regions_).name);
    // With fewer than two relays, the source must be able to carry every edge.
    const size_t children = relays_.size() + (relays_.size() < 2 ? edges_.size() : 1);
    write_uplink("uplink_mbps",
                 static_cast<double>(chance(0.2) && relays_.size() > 3 ? 3 : children));
    if (has_standby()) line("standby = true\nsecond_encoder = {}", chance(0.25));
    const bool two_lines = write_lines("lines");
    plan_host("source", static_cast<double>(children), two_lines);
    if (has_standby()) plan_host("standby", static_cast<double>(children), two_lines);
  }

  void write_regions() {
    // Any relay may fail, and each of the others may have to feed a relay or the standby too.
    const double survivors = std::max(static_cast<double>(relays_.size()) - 1, 1.0);
    const double children = std::ceil(static_cast<double>(edges_.size()) / survivors);
    const bool node_bursts = chance(0.3);
    for (const Region& region : regions_) {
      line("\n[[region]]\nname = \"{}\"\nrelays = {}\nedges = {}", region.name, region.relays,
           region.edges);
      write_uplink("relay_uplink_mbps", short_of_capacity_ ? children / 2 : children + 1);
      if (chance(0.2)) line("edge_downlink_mbps = {:.1f}", mbps_ * span(3, 10));
      if (chance(0.2)) line("nat = true");
      if (node_bursts) line("node_burst = {{ loss = 0.3, ms = 500, every_s = 30 }}");
      const bool two_lines = write_lines("edge_lines");
      for (std::uint64_t i = 0; i < region.relays; ++i) {
        plan_host(fmt::format("{}-relay-{}", region.name, i), children + 1, false);
      }
      for (std::uint64_t i = 0; i < region.edges; ++i) {
        plan_host(fmt::format("{}-edge-{}", region.name, i), 0, two_lines);
      }
    }
  }

  void write_paths() {
    const bool ten_percent = chance(0.3);
    double jitter = span(0.5, 5);
    // Paths keep order, so a packet waits for the slowest of many: about five means on each hop.
    const double wildest = std::min(30.0, budget_ms_ / 10);
    if (real_lines_ && wildest > 5 && line_dice_.chance(0.25))
      jitter = line_dice_.between(5, wildest);
    budget_ms_ -= 10 * jitter;
    const double reorder = chance(0.3) ? span(0.001, 0.05) : 0;
    const double mangled = chance(0.3) ? span(0.0005, 0.005) : 0;
    const auto write_path = [&](const Region& one, const Region& other) {
      const bool far = &one != &other;
      const double longest = far ? between(100, 380) : between(20, 70);
      line("\n[[path]]\nbetween = [\"{}\", \"{}\"]", one.name, other.name);
      line("rtt_ms = [{:.0f}, {:.0f}]", far ? longest * 0.8 : 8, longest);
      line("asymmetry = [-0.05, 0.05]\njitter_ms = {:.1f}", jitter);
      const char* usual = far ? "[0.03, 0.07]" : "[0.005, 0.03]";
      line("loss = {}", ten_percent ? fmt::format("{:.4f}", 0.1 - mangled) : usual);
      if (far || ten_percent) line("burst = {{ loss = 0.3, ms = 500, every_s = 20 }}");
      if (reorder > 0) line("reorder = {:.4f}", reorder);
      if (mangled > 0) line("corrupt = {0:.4f}\nduplicate = {0:.4f}", mangled);
    };
    for (size_t one = 0; one < regions_.size(); ++one) {
      for (size_t other = one; other < regions_.size(); ++other)
        write_path(regions_[one], regions_[other]);
    }
  }

  void fault(double at, std::string_view action, std::string_view node, double length) {
    if (action == "kill" || action == "drain") restarted_.emplace(node);
    ScenarioText::fault(at, action, node, length);
  }
  void peer(std::string_view name) { line("peer = \"{}\"", name); }

  /// Returns how long it lasts.
  double write_relay_fault(double at) {
    const std::string relay = chance(0.5) ? "busiest-relay" : one_of(relays_);
    const std::string action = word({"kill", "kill", "pause", "isolate", "mute", "drain", "cut",
                                     "cut", "degrade", "drop_large", "throttle", "new_address"});
    const double length = span(0.1, 12);
    fault(at, action, relay, action == "new_address" ? 0 : length);
    if (action == "cut" || action == "degrade" || action == "drop_large") {
      const std::string edge = one_of(edges_);
      peer(word({"source", edge, one_of(regions_).name, "*"}));
    }
    if (action == "degrade") line("loss = {:.2f}", between(0.3, 0.9));
    if (action == "drop_large") line("bytes = {:.0f}", between(600, 1200));
    if (action == "throttle") line("mbps = {:.2f}", mbps_ * between(0.3, 1.9));
    if (action == "new_address") return kSeconds;
    if (length > 2 || relay == "busiest-relay" || !chance(0.5)) return length;
    const double period = length + span(0.2, 3);
    line("times = 4\nevery_s = {:.3f}", period);
    return 4 * period;
  }

  void write_upstream_faults() {
    for (double at = between(0, 10); at < kSeconds - 4; at += kRest + between(0, 8)) {
      if (!relays_.empty() && chance(0.85)) {
        at += write_relay_fault(at);
        continue;
      }
      const double length = span(0.3, 6);
      fault(at, word({"kill", "pause", "isolate", "stop_encoder"}), "source", length);
      at += length;
    }
  }

  void write_takeovers() {
    std::string leader = "source";
    std::string follower = "standby";
    for (double at = between(0, 5); at < kSeconds - 6; at += kRest + between(0, 4)) {
      const double length = span(0.1, 8);
      fault(at, word({"kill", "pause", "isolate", "mute", "cut_input"}), leader, length);
      // The network parts around the failure, or around the old leader's return.
      const double parted = at + (chance(0.7) ? 0 : length) + between(-0.5, 1.2);
      const double apart = span(0.1, 5);
      if (chance(0.8)) {
        const std::string region = one_of(regions_).name;
        const std::string side = word({follower, follower, leader, region});
        const std::string relay = relays_.empty() ? "*" : one_of(relays_);
        fault(parted, "cut", side, apart);
        peer(word({side == leader ? follower : leader, relay, one_of(regions_).name, "*"}));
      }
      at = std::max(at + length, parted + apart);
      std::swap(leader, follower);
    }
  }

  /// Returns how long it lasts.
  double write_ailment(double at, std::string_view source) {
    const std::string action =
        word({"throttle", "throttle", "stall", "stall", "degrade", "drop_large", "kill", "pause"});
    const double length = span(0.5, 8);
    if (action == "stall") {
      // A host that runs for a twentieth to a third of the time.
      const double period = span(0.1, 0.8);
      const double times = std::ceil(length / period);
      fault(at, action, source, period * between(0.67, 0.95));
      line("times = {:.0f}\nevery_s = {:.3f}", times, period);
      return times * period;
    }
    fault(at, action, source, length);
    if (action == "degrade" || action == "drop_large") peer("*");
    if (action == "degrade") line("loss = {:.2f}", between(0.4, 0.95));
    if (action == "drop_large") line("bytes = {:.0f}", between(600, 1200));
    if (action == "throttle") {
      line("mbps = {:.2f}\nqueue_ms = {:.0f}", mbps_ * between(0.1, 1.3), span(20, 500));
      line("policer = {}", chance(0.3));
    }
    // A source that starts afresh is not sound until it has met the others.
    return length + (action == "kill" ? kTimeToRejoin : 0);
  }

  void write_ailments() {
    std::string source = "source";
    for (double at = between(0, 5); at < kSeconds - 4; at += span(1, 8)) {
      at += write_ailment(at, source);
      if (chance(0.7)) source = source == "source" ? "standby" : "source";
    }
  }

  /// Trouble that any design must bear at any time, beside whatever else goes on.
  void write_side_faults() {
    for (auto left = below(4); left > 0; --left) {
      const double at = between(0, kSeconds - 4);
      const std::string action = word({"kill", "pause", "isolate", "mute", "new_port",
                                       "new_address", "clock_step", "clock_drift", "reroute"});
      const bool anyone = action.starts_with("clock") || action == "reroute";
      const bool at_relay = anyone && !relays_.empty() && chance(0.4);
      const std::string node = one_of(at_relay ? relays_ : edges_);
      fault(at, action, node, action.starts_with("new") ? 0 : span(0.1, 15));
      if (action == "clock_step") line("add_ms = {:.0f}", between(-1e5, 1e5));
      if (action == "clock_drift") line("drift_ppm = {:.0f}", between(-200, 200));
      if (action == "reroute") line("peer = \"*\"\nadd_ms = {:.0f}", between(5, 40));
    }
  }

  std::string_view kind_;
  std::uint64_t seed_;
  Rate rate_;
  /// A stream of its own, so that a seed's world is otherwise the same on either kind of line.
  Random line_dice_;
  bool real_lines_;
  /// The chance that the sources, or a region's edges, have a second line.
  double second_lines_ = 0;
  /// What the latency leaves for queues and dropouts.
  double budget_ms_ = kLatencyMs - kLongestTripMs;
  std::vector<PlannedHost> hosts_;
  std::set<std::string, std::less<>> restarted_;
  std::vector<Region> regions_;
  std::vector<std::string> relays_;
  std::vector<std::string> edges_;
  double mbps_ = 0;
  bool short_of_capacity_ = false;
};

}  // namespace

std::string random_world(std::string_view kind, std::uint64_t seed, Lines lines, Rate rate) {
  if (kind == "feeds") return random_feeds(seed);
  if (kind == "maps") return random_map(seed);
  if (kind == "splits") return random_split(seed);
  if (kind == "hiccups") return random_hiccups(seed);
  return WorldWriter(kind, seed, lines, rate).write();
}

}  // namespace lockstep::lab
