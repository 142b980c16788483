#include "lab/world/random_split.h"

#include <array>

#include "lab/world/scenario_text.h"

namespace lockstep::lab {
namespace {

constexpr double kSeconds = 35;

class SplitWriter : ScenarioText {
 public:
  SplitWriter(std::string_view kind, std::uint64_t seed)
      : ScenarioText(Random(mix(seed) + stable_hash(kind))), kind_(kind), seed_(seed) {}

  std::string write() {
    line("# A world of {}, made from its seed.\nseconds = {}\nseed = {}", kind_, kSeconds, seed_);
    line("latency_ms = 1200");
    const int fps = one_of<int>({25, 30, 50, 60});
    line("\n[feed]\nmbps = 1\nfps = {}\nkeyframe_every = {:.0f}", fps,
         fps * one_of<double>({0.5, 1, 1, 2}));
    line("keyframe_weight = 6\nsize_spread = 0.3\npaced = {}", chance(0.5));
    line("\n[clocks]\noffset_ms = [-2000, 2000]\ndrift_ppm = [-50, 50]");
    line("\n[source]\nregion = \"s\"\nstandby = true");
    line("\n[[region]]\nname = \"s\"\nrelays = 0\nedges = 0");
    for (const char* side : {"a", "b"}) {
      line("\n[[region]]\nname = \"{}\"\nrelays = 1\nedges = 2", side);
    }
    for (const std::string_view pair : {"ss", "aa", "bb", "sa", "sb", "ab"}) {
      line("\n[[path]]\nbetween = [\"{}\", \"{}\"]", pair[0], pair[1]);
      line("rtt_ms = {:.0f}", pair[0] == pair[1] ? between(2, 30) : between(40, 300));
      line("loss = [0.005, 0.05]\njitter_ms = 2");
    }
    kind_ == "splits" ? write_split() : write_hiccups();
    return text();
  }

 private:
  void part(double at, double length) {
    using Pair = std::pair<const char*, const char*>;
    for (const auto& [one, other] : std::array<Pair, 4>{
             {{"source", "standby"}, {"source", "b"}, {"standby", "a"}, {"a", "b"}}}) {
      fault(at, "cut", one, length);
      line("peer = \"{}\"", other);
    }
  }

  void write_split() {
    const double parted = between(1, 5);
    const double apart = span(1, 15);
    part(parted, apart);
    // Each source has one trouble at most, in the split or at either end of it.
    for (const char* source : {"source", "standby"}) {
      if (chance(0.3)) continue;
      const double at = parted + between(-1, apart + 0.5);
      fault(at, one_of<std::string>({"cut_input", "cut_input", "kill", "pause"}), source,
            span(0.05, 4));
    }
    if (chance(0.15)) fault(between(1, 20), "stop_encoder", "source", span(0.3, 3));
  }

  /// Returns how long it lasts.
  double write_trouble(double at, std::string_view source) {
    const std::string action = one_of<std::string>(
        {"pause", "pause", "pause", "stall", "isolate", "cut_input", "throttle", "kill", "split"});
    const double length = chance(0.15) ? between(1, 6) : span(0.03, 1.5);
    if (action == "split") {
      part(at, length);
    } else if (action == "stall") {
      const double period = span(0.05, 0.4);
      fault(at, action, source, period * between(0.7, 0.95));
      line("times = {:.0f}\nevery_s = {:.3f}", std::ceil(length / period), period);
    } else {
      fault(at, action, source, length);
      if (action == "throttle") line("mbps = {:.2f}", between(0.3, 2));
    }
    // A source that starts afresh is not sound until it has met the others.
    return length + (action == "kill" ? 2 : 0);
  }

  void write_hiccups() {
    line("\n[source.input]\njitter_ms = {:.2f}\nthaw_ms = {:.0f}", span(0.05, 2), span(1, 30));
    if (chance(0.4)) line("srt = \"{}\"", chance(0.5) ? "source" : "standby");
    for (double at = between(0, 4); at < kSeconds - 8; at += span(1, 8)) {
      const std::string kind = one_of<std::string>({"falter", "falter", "stutter", "pause"});
      const double length = kind == "falter" ? between(2, 10) : span(0.05, 4);
      line("\n[[feed.hiccup]]\nat_s = {:.3f}\ndo = \"{}\"\nfor_s = {:.3f}", at, kind, length);
      at += length;
    }
    bool is_first = chance(0.5);
    for (double at = between(0, 4); at < kSeconds - 8; at += span(0.7, 4)) {
      at += write_trouble(at, is_first ? "source" : "standby");
      is_first ^= chance(0.8);
    }
  }

  std::string_view kind_;
  std::uint64_t seed_;
};

}  // namespace

std::string random_split(std::uint64_t seed) { return SplitWriter("splits", seed).write(); }

std::string random_hiccups(std::uint64_t seed) { return SplitWriter("hiccups", seed).write(); }

}  // namespace lockstep::lab
