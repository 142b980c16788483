#include "lab/world/stream_troubles.h"

#include <array>

#include "lab/world/scenario_text.h"

namespace lockstep::lab {
namespace {

using Overrides = std::vector<std::string>;

constexpr std::array<const char*, 2> kSources{"source", "standby"};
constexpr double kLongestHold = 1.5;
/// After a shorter silence, the tables that open the next run would end the last frame.
constexpr double kShortestRestart = 0.3;

class StreamTroubleWriter : ScenarioText {
 public:
  StreamTroubleWriter(const Scenario& world, std::string_view dice)
      : ScenarioText(Random(mix(world.seed) + stable_hash(dice))),
        world_(world),
        feed_(world.feed),
        input_(world.source.input) {}

  Overrides sound_alone() {
    // A PES packet holds from one frame of AAC, at 48 kHz, to a fifth of a second.
    return {"feed.sound_alone=true",
            "feed.tone=false",
            "feed.keyframe_weight=1",
            "feed.slate=",
            fmt::format("feed.fps={}", one_of<double>({46.875, 31.25, 23.4375, 10, 5})),
            fmt::format("feed.mbps={:.3f}", span(0.1, 0.5)),
            fmt::format("feed.size_spread={}", one_of<double>({0, 0.2}))};
  }

  Overrides programs() {
    if (feed_.sound_alone) return {};
    return {fmt::format("feed.programs={}", 2 + below(2))};
  }

  std::string rewinds() {
    if (feed_.programs == 1) return {};
    for_times(25, [&](double at) {
      line("\n[[feed.hiccup]]\nat_s = {:.3f}\ndo = \"rewind\"\nfor_s = {:.3f}", at, span(0.2, 5));
      return 0.0;
    });
    return text();
  }

  Overrides few_stamps() {
    if (feed_.sound_alone) return {};
    if (chance(0.7)) {
      // The standard asks for a stamp every 0.7 s.
      return {fmt::format("feed.stamps_every={:.0f}", between(2, 0.7 * feed_.fps))};
    }
    return {"feed.fields=true", fmt::format("feed.fps={}", 2 * feed_.fps),
            fmt::format("feed.keyframe_every={}", 2 * feed_.keyframe_every)};
  }

  /// With a still picture, a run that begins with the same stamps would be the last one again.
  Overrides first_stamp() {
    return !feed_.still && chance(0.5) ? Overrides{"feed.first_stamp_s=1.4"} : Overrides{};
  }

  std::string restarts() {
    for_times(12, [&](double at) {
      const double length = span(kShortestRestart, 4);
      fault(at, "stop_encoder", kSources.at(below(world_.source.second_encoder ? 2 : 1)), length);
      return length + 1;
    });
    return text();
  }

  Overrides legs() {
    std::vector<LegSpec> legs;
    for (size_t source = 0; source < sources(); ++source) {
      const size_t count = one_of<size_t>({1, 2, 2, 2, 3}) + (sources() == 1 ? 1 : 0);
      const size_t fastest = below(count);
      for (size_t leg = 0; leg < std::min<size_t>(count, 3); ++leg) {
        const double lag_ms = one_of<double>({span(1, 120), span(1, 120), span(120, 4000)});
        legs.push_back({.source = source,
                        .rtp = chance(0.6),
                        .lag = leg == fastest % 3 ? 0ms : from_ms(lag_ms)});
      }
    }
    return {list(legs)};
  }

  std::string leg_faults() {
    for (size_t leg = 0; leg < input_.legs.size(); ++leg) {
      for_times(span(4, 30), [&](double at) {
        const bool holds = chance(0.25);
        const double length = holds ? span(0.03, kLongestHold) : span(0.005, 8);
        leg_fault(at, holds ? "hold_leg" : "cut_leg", leg, length);
        return length;
      });
    }
    return text();
  }

  /// Nobody could tell which round a picture is of if the inputs were half a round apart.
  Overrides loop() {
    const double least = 3 + (2 * (to_seconds(input_.most_lag()) + kLongestHold));
    const double groups = std::ceil(span(least, least + 10) * feed_.fps / feed_.keyframe_every);
    return {fmt::format("feed.loop={{groups={:.0f}, stamps_run_on={}}}", groups, chance(0.5))};
  }

  Overrides second_muxer() {
    std::vector<LegSpec> legs = legs_or_plain_ones();
    for (LegSpec& leg : legs) leg.second_muxer = &leg == &legs.back() || chance(0.3);
    legs.front().second_muxer = false;
    const bool repacks = !feed_.scrambled && chance(0.6);
    // Only their stamps tell a still picture's or a loop's frames apart.
    const bool shifts = repacks && !feed_.still && !feed_.loop && chance(0.3);
    return {list(legs), fmt::format("feed.second_muxer={{repacks={}, stamps_ms={:.0f}}}", repacks,
                                    shifts ? span(100, 1e5) * (chance(0.5) ? 1 : -1) : 0)};
  }

  std::string reconnections() {
    for_times(25, [&](double at) {
      const double length = span(0.05, 3);
      leg_fault(at, "reconnect_leg", below(input_.legs.size()), length);
      line("changes_muxer = true");
      return length;
    });
    return text();
  }

  Overrides slate_legs() {
    if (feed_.sound_alone) return {};
    std::vector<LegSpec> legs = legs_or_plain_ones();
    for (size_t source = 0; source < sources(); ++source)
      legs.push_back({.source = source, .slate = true});
    return {list(legs)};
  }

  Overrides legs_to_hold() { return {list(legs_or_plain_ones())}; }

  /// All of a source's legs are held together, by its machine or by the sender's line.
  std::string hold_ups() {
    for_times(6, [&](double at) {
      const size_t source = below(sources());
      const bool is_machine = chance(0.5);
      const double length = is_machine ? span(0.06, 1.5) : span(0.1, 5);
      const double speed = span(2, 20);
      if (is_machine) fault(at, "pause", kSources.at(source), length);
      if (!is_machine && chance(0.3)) fault(at, "kill", kSources.at(source), length * 0.9);
      for (size_t leg = 0; leg < input_.legs.size(); ++leg) {
        if (input_.legs[leg].source != source || input_.legs[leg].slate) continue;
        leg_fault(at, "hold_leg", leg, length);
        if (!is_machine) line("speed = {:.2f}", speed);
      }
      return (2 * length) + 0.5;
    });
    return text();
  }

  std::string outages() {
    for_times(15, [&](double at) {
      const double length = span(0.2, 6);
      const size_t spared = below(2 * sources());
      for (size_t source = 0; source < sources(); ++source) {
        if (source != spared || sources() == 1)
          fault(at + to_seconds(input_.lag_at(source)), "cut_input", kSources.at(source), length);
      }
      return length + 3;
    });
    return text();
  }

 private:
  [[nodiscard]] size_t sources() const { return world_.source.standby ? 2 : 1; }

  /// `write` returns for how long the next must wait.
  void for_times(double mean_gap, const auto& write) {
    for (double at = exponential(mean_gap); at < to_seconds(world_.length);
         at += exponential(mean_gap)) {
      at += write(at);
    }
  }

  void leg_fault(double at, std::string_view action, size_t leg, double length) {
    fault(at, action, kSources.at(input_.legs[leg].source), length);
    line("leg = {}", leg);
  }

  [[nodiscard]] std::vector<LegSpec> legs_or_plain_ones() const {
    std::vector<LegSpec> legs = input_.legs;
    for (size_t source = 0; input_.legs.empty() && source < sources(); ++source)
      legs.push_back({.source = source, .rtp = input_.rtp});
    return legs;
  }

  static std::string list(const std::vector<LegSpec>& legs) {
    std::vector<std::string> tables;
    tables.reserve(legs.size());
    for (const LegSpec& leg : legs) {
      tables.push_back(fmt::format("{{at='{}', rtp={}, lag_ms={:.0f}{}{}}}",
                                   kSources.at(leg.source), leg.rtp, to_ms(leg.lag),
                                   leg.second_muxer ? ", second_muxer=true" : "",
                                   leg.slate ? ", slate=true" : ""));
    }
    return fmt::format("source.leg=[{}]", fmt::join(tables, ", "));
  }

  const Scenario& world_;
  const FeedSpec& feed_;
  const InputSpec& input_;
};

}  // namespace

Overrides draw_sound_alone(const Scenario& world) {
  return StreamTroubleWriter(world, "sound alone").sound_alone();
}

Overrides draw_programs(const Scenario& world) {
  return StreamTroubleWriter(world, "programs").programs();
}

Overrides draw_scrambling(const Scenario& /*world*/) { return {"feed.scrambled=true"}; }

Overrides draw_few_stamps(const Scenario& world) {
  return StreamTroubleWriter(world, "few stamps").few_stamps();
}

Overrides draw_first_stamp(const Scenario& world) {
  return StreamTroubleWriter(world, "first stamp").first_stamp();
}

Overrides draw_legs(const Scenario& world) { return StreamTroubleWriter(world, "legs").legs(); }

Overrides draw_loop(const Scenario& world) { return StreamTroubleWriter(world, "loop").loop(); }

Overrides draw_second_muxer(const Scenario& world) {
  return StreamTroubleWriter(world, "second muxer").second_muxer();
}

Overrides draw_slate_legs(const Scenario& world) {
  return StreamTroubleWriter(world, "slate legs").slate_legs();
}

Overrides draw_legs_to_hold(const Scenario& world) {
  return StreamTroubleWriter(world, "legs to hold").legs_to_hold();
}

std::string draw_hold_ups(const Scenario& world) {
  return StreamTroubleWriter(world, "hold-ups").hold_ups();
}

std::string draw_rewinds(const Scenario& world) {
  return StreamTroubleWriter(world, "rewinds").rewinds();
}

std::string draw_encoder_restarts(const Scenario& world) {
  return StreamTroubleWriter(world, "encoder restarts").restarts();
}

std::string draw_leg_faults(const Scenario& world) {
  return StreamTroubleWriter(world, "leg faults").leg_faults();
}

std::string draw_reconnections(const Scenario& world) {
  return StreamTroubleWriter(world, "reconnections").reconnections();
}

std::string draw_input_outages(const Scenario& world) {
  return StreamTroubleWriter(world, "input outages").outages();
}

}  // namespace lockstep::lab
