// Days of plain use, each of which ends in one fault and a match. Plain use is matches with other
// takers, nights, sites that are switched off, maintenance, new keys and replaced machines.
// LOCKSTEP_SEASONS=FIRST-LAST picks other seeds.

#include <gmock/gmock.h>

#include "lab/takeovers/test_season.h"

namespace lockstep::test::seasons {
namespace {

constexpr int kDays = 5;
/// A relay has closed the feed by then.
constexpr Duration kNight = 67s;
/// For a start, a meeting and a new roll.
constexpr Duration kToSettle = 8s;
/// For a site's start, and for another encoder's takeover.
constexpr Duration kToPlay = 18s;
/// By then a host that was switched off has lost its seat.
constexpr Duration kToUnseat = 5s;

class Season : public Set {
 public:
  explicit Season(std::uint64_t seed) : Set(seed), random_(mix(seed)) {
    network.one_way = std::chrono::milliseconds(2 + random_.below(60));
    network.loss = random_.between(0, 0.03);
    add("source", Role::kSource).encoder = encoders.data();
    add("standby", Role::kSource).encoder = &encoders.at(random_.below(2));
    while (relays.size() < seed % 5) add_relay();
    for (size_t count = 3 + random_.below(4); edges.size() < count;)
      add(fmt::format("edge{}", edges.size()), Role::kEdge);
    for (Machine& machine : machines) start(machine);
    settle();
  }

  void run() {
    for (int day = 0; day < kDays && broken.empty(); ++day) {
      for (size_t steps = 1 + random_.below(4); steps > 0 && broken.empty(); --steps) use();
      pause();
      fail();
      pause();
      match();
      note("all is mended");
      far_side.clear();
      deaf = mute = std::nullopt;
      for (Machine* relay : relays) start(*relay);
      end_maintenance();
    }
  }

  /// Those that no running host could tell from a split.
  int dark_matches = 0;

 private:
  Machine& add_relay() { return add(fmt::format("relay{}", machines.size()), Role::kRelay); }
  Machine& any(const std::vector<Machine*>& of) { return *of[random_.below(of.size())]; }
  void pause() { network.run_for(std::chrono::milliseconds(random_.below(3000))); }
  [[nodiscard]] bool are_both_up() const { return sources[0]->program && sources[1]->program; }
  /// It runs, and can hear and be heard.
  [[nodiscard]] bool works(const Machine& machine) const {
    return machine.program && machine.address != deaf && machine.address != mute;
  }
  [[nodiscard]] bool is_seated(const Machine& machine, const Machine& source) const {
    const auto& roll = source.program->papers().roll;
    return roll && roll->body.seats(seat_of(node_id(machine.name)));
  }

  /// After that, sources that are in touch must have a roll which fits the set.
  void settle() {
    network.run_for(kToSettle);
    if (!are_both_up()) return;
    was_parted_at_switch_off_ = was_revoked_apart_ = false;
    const bool does_any_run = std::ranges::any_of(machines, [](const Machine& machine) {
      return machine.role != Role::kSource && machine.program;
    });
    for (const Machine* source : sources) {
      const LeasePapers& papers = source->program->papers();
      const std::vector<LeaseRoll::Source> both{{sources[0]->name, sources[0]->issued},
                                                {sources[1]->name, sources[1]->issued}};
      if (!papers.roll || papers.roll->body.sources != both) breach("the roll has other sources");
      if (papers.is_fenced) breach("a fence has outlasted a meeting");
      for (const Machine& machine : machines) {
        if (machine.role == Role::kRelay && machine.program && !is_seated(machine, *source))
          breach(machine.name + " runs, and has no seat");
        if (does_any_run && !machine.program && is_seated(machine, *source))
          breach(machine.name + " is off, and has a seat");
      }
    }
  }
  void end_maintenance() {
    for (Machine* source : sources) start(*source);
    settle();
  }
  void part() { was_parted_at_switch_off_ |= network.now < switched_off_at_ + kToUnseat; }

  /// Seats that are off could as well be running beside the other source.
  [[nodiscard]] bool looks_like_smaller_side(const Machine& source, const LeaseRoll& roll) const {
    size_t at_hand = 0;
    size_t relays_at_hand = 0;
    for (const Machine& machine : machines) {
      if (!roll.seats(seat_of(node_id(machine.name))) || !works(machine) ||
          far_side.contains(machine.address) != far_side.contains(source.address))
        continue;
      ++at_hand;
      relays_at_hand += machine.role == Role::kRelay ? 1 : 0;
    }
    if (source.program->papers().is_fenced)
      return relays_at_hand == 0 && 5 * at_hand <= roll.size();
    // No voter can tell that the other source never heard it take its side.
    if (deaf) return 5 * at_hand < 4 * roll.size();
    return (2 * at_hand) + (&source == sources[0] ? 1 : 0) <= roll.size();
  }
  [[nodiscard]] bool may_be_dark() const {
    // The other source may be in a split, and have heard that it needs nobody's leave.
    const auto is_stranger = [](const Machine* source) {
      return source->program && source->program->lease().is_stranger();
    };
    if (was_revoked_apart_ && std::ranges::any_of(sources, is_stranger)) return true;
    const auto is_outvoted = [this](const Machine* source) {
      if (!works(*source)) return true;
      const LeasePapers& papers = source->program->papers();
      return looks_like_smaller_side(*source, papers.roll.value().body) ||
             (papers.previous && looks_like_smaller_side(*source, papers.previous->body));
    };
    // The author of a roll cannot tell whether the other source had it before a split.
    const auto is_between_rolls = [this](const Machine* source) {
      return !far_side.empty() && source->program->papers().previous;
    };
    return (relays.size() < 2 || was_parted_at_switch_off_ ||
            std::ranges::any_of(sources, is_between_rolls)) &&
           std::ranges::all_of(sources, is_outvoted);
  }

  /// Some sites take it. All must play, but in a split those of one side.
  void match() {
    std::string names;
    const Machine* surely = &any(edges);
    for (Machine* edge : edges) {
      const bool takes = edge == surely || !far_side.empty() || random_.chance(0.4);
      if (takes) start(*edge);
      if (takes) names += " " + edge->name;
      set_takes(*edge, takes);
    }
    note("a match for" + names);
    const auto do_all_play = [this](bool is_far) {
      return std::ranges::all_of(edges, [&](const Machine* edge) {
        return !edge->takes || far_side.contains(edge->address) != is_far || edge->played >= 98;
      });
    };
    for (const LocalTime end = network.now + kToPlay; network.now < end;) {
      for (Machine* edge : edges) edge->played = 0;
      network.run_for(100 * kPicture);
      if (do_all_play(false) || (!far_side.empty() && do_all_play(true))) return;
    }
    if (!may_be_dark()) return breach("the match is dark");
    ++dark_matches;
  }

  void end_match(double share_switched_off) {
    for (Machine* edge : edges) {
      set_takes(*edge, false);
      if (!edge->program || !random_.chance(share_switched_off)) continue;
      stop(*edge);
      switched_off_at_ = network.now;
    }
  }

  void maintain() {
    if (!are_both_up()) {
      note("the maintenance ends");
      return end_maintenance();
    }
    Machine& source = any(sources);
    note(source.name + " is stopped for maintenance");
    stop(source);
    part();
    network.run_for(3s);
  }

  void replace_source() {
    Machine& source = are_both_up() ? any(sources) : *sources.at(sources[0]->program ? 1 : 0);
    note(source.name + " is replaced");
    lose_disk(source);
    network.run_for(3s);
    const UtcTime old = std::exchange(source.issued, source.issued + 1s);
    revoke(ControlRecord::revocation(test_authority(), source.name, old));
    start(source);
    settle();
  }

  void change_key() {
    Machine& source = any(sources);
    if (!source.program) return;
    const bool is_rotation = random_.chance(0.7);
    note(source.name + " restarts with a new key, and the old one is " +
         (is_rotation ? "rotated" : "revoked"));
    stop(source);
    const UtcTime old = std::exchange(source.issued, source.issued + 1s);
    network.run_for(1s);
    start(source);
    if (!is_rotation) settle();
    was_revoked_apart_ |= !is_rotation && !are_both_up();
    revoke(is_rotation ? ControlRecord::rotation(test_authority(), source.credentials().certificate)
                       : ControlRecord::revocation(test_authority(), source.name, old));
    settle();
  }

  void replace_relay() {
    if (relays.empty() || !are_both_up()) return;
    Machine& old = any(relays);
    note(old.name + " is replaced");
    stop(old);
    std::erase(relays, &old);
    start(add_relay());
    revoke(ControlRecord::revocation(test_authority(), old.name, old.issued));
    settle();
  }

  void reboot() {
    Machine& machine = machines[random_.below(machines.size())];
    if (!machine.program || !are_both_up()) return;
    const bool keeps_disk = random_.chance(0.5);
    note(machine.name + (keeps_disk ? " restarts" : " restarts with an empty disk"));
    keeps_disk ? stop(machine) : lose_disk(machine);
    pause();
    start(machine);
    settle();
  }

  void use() {
    switch (random_.below(11)) {
      case 0:
        note("full time");
        return end_match(0);
      case 1:
        note("full time, and most sites are switched off");
        return end_match(0.7);
      case 2:
        note("a night");
        end_match(0.5);
        network.run_for(kNight - kToSettle);
        return settle();
      case 3:
      case 4:
        return maintain();
      case 5:
        return replace_source();
      case 6:
        return change_key();
      case 7:
        return replace_relay();
      case 8:
        return reboot();
      default:
        return match();
    }
  }

  void split() {
    far_side = {sources[1]->address, edges[0]->address};
    std::string names = "standby edge0";
    for (const Machine& machine : machines) {
      if (machine.role == Role::kSource || &machine == edges[1] || !random_.chance(0.5)) continue;
      if (far_side.insert(machine.address).second) names += " " + machine.name;
    }
    note("a split cuts off " + names);
  }

  void fail() {
    const size_t kind = random_.below(7);
    if (!are_both_up() || (kind > 4 && !relays.empty())) {
      Machine& voter = any(relays.empty() ? edges : relays);
      note(voter.name + " dies");
      return stop(voter);
    }
    part();
    if (kind < 2) return split();
    Machine& source = any(sources);
    if (kind == 2) {
      const bool is_deaf = random_.chance(0.5);
      note(source.name + (is_deaf ? " hears nothing" : " is not heard"));
      (is_deaf ? deaf : mute) = source.address;
    } else {
      note(source.name + " dies");
      stop(source);
    }
  }

  Random random_;
  LocalTime switched_off_at_ = kLongAgo;
  bool was_parted_at_switch_off_ = false;
  bool was_revoked_apart_ = false;
};

auto season_seeds() {
  int first = 0;
  int last = 19;
  char dash = 0;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread has started
  if (const char* seeds = std::getenv("LOCKSTEP_SEASONS"))
    std::istringstream(seeds) >> first >> dash >> last;
  return testing::Range(first, last + 1);
}

class Seasons : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, Seasons, season_seeds(), testing::PrintToStringParamName());

TEST_P(Seasons, HaveOneSignerAndRideOutOneFault) {
  Season season(GetParam());
  season.run();
  EXPECT_EQ(season.broken, "") << season.story << season.logs();
  if (season.dark_matches > 0)
    fmt::print("{} dark with no witness, of {} relays\n", season.dark_matches,
               season.relays.size());
}

TEST(Night, TheStandbyOutlivesTheFirstSourceAndOneOfTwoRelaysByASiteThatRuns) {
  Season set(2);
  set.network.run_for(kToSettle);
  Set::stop(*set.sources[0]);
  Set::stop(*set.relays[0]);
  set.network.run_for(kToSettle);
  EXPECT_TRUE(set.sources[1]->program->holds_lease()) << set.logs();
}

TEST(Rotation, OfOneSourcesKeyDoesNotFreeTheOtherInASplit) {
  for (size_t rotated = 0; rotated < 2; ++rotated) {
    Season set(2);
    for (Machine* edge : set.edges) set.set_takes(*edge, true);
    set.network.run_for(kToSettle);
    Machine& source = *set.sources[rotated];
    set.far_side = {set.sources[1 - rotated]->address, set.edges[0]->address};
    set.network.run_for(3s);
    source.issued += 1s;
    source.program->node.replace_credentials(set.network.now, source.credentials());
    set.revoke(ControlRecord::rotation(test_authority(), source.credentials().certificate));
    set.network.run_for(kToSettle);
    EXPECT_EQ(set.broken, "") << set.logs();
    EXPECT_TRUE(source.program->holds_lease()) << set.logs();
  }
}

}  // namespace
}  // namespace lockstep::test::seasons
