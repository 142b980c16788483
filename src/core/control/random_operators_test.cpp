// Operators give commands at once beside any server, while hosts are split, killed,
// and given empty or old disks, and commands are killed. After each healing, the log must have
// every command that said Done, in order, and none that said that nothing was changed. Every host
// must then obey what those commands add up to. There is no exception.
//
// Only a keeper's old disk can fork the log. Those worlds must come to one log, and raise an alarm
// for each confirmed change that they lose.
//
// --gtest_repeat with --gtest_shuffle runs other seeds.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/control/test_member.h"

namespace lockstep::test {
namespace {

using enum Outcome::Kind;

constexpr size_t kServers = 5;
const std::vector<std::string> kSites{"oslo", "rome", "lima"};
const std::vector<std::string> kFeeds{"cup", "clips"};

struct Model {
  std::set<std::pair<std::string, std::string>> rights;
  std::optional<Duration> latency;
};

struct Operation {
  /// That of its entry, and unique.
  std::string summary;
  std::function<void(Model&)> effect;
  LocalTime began;
  LocalTime ended = kNever;
  std::optional<Outcome> outcome;
  std::shared_ptr<Command> command;
};

class World : public MemberSet {
 public:
  World(std::uint64_t seed, bool has_old_keepers)
      : MemberSet(seed), random_(~seed), has_old_keepers_(has_old_keepers) {
    network.one_way = 1ms * (5 + random_.below(190));
    network.loss = random_.between(0, 0.1);
    for (size_t index = 0; index < kServers; ++index) {
      const Role role = index < 2 ? Role::kSource : Role::kRelay;
      plan_.hosts.push_back({add(fmt::format("server-{}", index), role).name(), role});
    }
    for (const std::string& site : kSites) add(site, Role::kEdge);
    for (const Rights::Host& host : plan_.hosts) admitted_.push_back({host.role, host.name});
    if (random_.chance(0.5)) plan_.hosts.clear();
    story_ = plan_.hosts.empty() ? "\nno plan names the servers" : "";
    file_ = RightsFile::sign(plan_, test_authority(), kTestDate);
    for (Member& member : members) read_files(member);
    network.run_for(4s);
  }

  void play_round() {
    has_lost_disk_ = false;
    for (auto steps = 5 + random_.below(15); steps > 0; --steps) {
      random_.chance(0.6) ? give_command() : strike();
      pass(1ms * random_.below(random_.chance(0.7) ? 600 : 6000));
    }
    cut_off.clear();
    pass(25s);
    for (Member& member : members) disks_[member.address].push_back(member.disk);
  }

  void check() {
    const DecisionLog& log = *members.front().control.log();
    std::map<std::string, std::uint64_t> places;
    Model model;
    for (const SignedEntry& entry : log.entries()) {
      const std::string summary = unpack<Change>(entry.change)->summary;
      const auto operation = std::ranges::find(operations_, summary, &Operation::summary);
      if (operation == operations_.end()) continue;
      ASSERT_TRUE(places.emplace(summary, entry.position().index).second) << summary << " twice";
      operation->effect(model);
    }
    for (const Operation& one : operations_) check_place(one, places);
    for (const Member& member : members) {
      ASSERT_EQ(member.control.decisions()->position(), log.position()) << member.name();
      check_obedience(member, model);
    }
  }

  [[nodiscard]] size_t count(Outcome::Kind kind) const {
    return std::ranges::count_if(operations_, [kind](const Operation& one) {
      return one.outcome && one.outcome->kind == kind;
    });
  }

 private:
  void read_files(Member& member) {
    if (member.links.credentials().certificate.role == Role::kSource && plan_.hosts.empty())
      member.control.note_admitted(admitted_);
    member.control.file(network.now, file_);
  }

  void check_place(const Operation& one, const std::map<std::string, std::uint64_t>& places) {
    const bool is_in = places.contains(one.summary);
    if (one.outcome && one.outcome->kind == kDone && !is_in && has_old_keepers_) {
      EXPECT_THAT(alarms_, testing::Contains(testing::EndsWith(one.summary)));
    } else if (one.outcome && one.outcome->kind == kDone) {
      ASSERT_TRUE(is_in) << one.summary << " is lost; it was entry " << one.outcome->index
                         << story_;
      EXPECT_EQ(places.at(one.summary), one.outcome->index);
    } else if (one.outcome && one.outcome->kind == kRefused) {
      EXPECT_FALSE(is_in) << one.summary << " was refused: " << one.outcome->reason;
    }
    for (const Operation& later : operations_) {
      if (!is_in || later.began <= one.ended || !places.contains(later.summary)) continue;
      EXPECT_LT(places.at(one.summary), places.at(later.summary)) << one.summary << " came late";
    }
  }

  static void check_obedience(const Member& member, const Model& model) {
    const bool is_edge = member.control.log() == nullptr;
    for (const std::string& site : kSites) {
      for (const std::string& feed : kFeeds) {
        const bool is_told = !is_edge || site == member.name();
        EXPECT_EQ(member.allows(site, feed), is_told && model.rights.contains({site, feed}))
            << member.name();
      }
    }
    if (!is_edge) {
      EXPECT_EQ(member.policy().latency, model.latency);
    }
  }

  void pass(Duration span) {
    for (const LocalTime end = network.now + span; network.now < end;) {
      network.run_for(std::min<Duration>(100ms, end - network.now));
      for (Operation& one : operations_) {
        if (!one.command || !one.command->outcome || one.outcome) continue;
        one.outcome = one.command->outcome;
        one.ended = network.now;
      }
      for (Member& member : members) {
        for (const Event& event : std::exchange(member.events, {})) {
          if (event.name == "change_lost") alarms_.push_back(event.message);
        }
      }
    }
  }

  void give_command() {
    Operation& one = operations_.emplace_back(Operation{.began = network.now});
    if (random_.chance(0.3)) {
      const Duration latency = 1ms * (1000 + operations_.size());
      const ControlRecord control{.kind = RecordKind::kLatency, .latency = latency};
      one.summary = describe(control);
      one.effect = [latency](Model& model) { model.latency = latency; };
      return members[random_.below(2)].control.serve(
          network.now, {.kind = DeskRequest::Kind::kControl, .records = {control}},
          [&one](LocalTime now, const DeskAnswer& answer) {
            one.outcome = answer.outcome;
            one.ended = now;
          });
    }
    const std::pair right(kSites[random_.below(3)], kFeeds[random_.below(2)]);
    const bool grants = random_.chance(0.5);
    one.summary = fmt::format("command {}", operations_.size());
    one.effect = [=](Model& model) {
      model.rights.erase(right);
      if (grants) model.rights.insert(right);
    };
    const auto edit = [=](Rights& table) {
      table.withdraw(right.second, right.first);
      if (grants) table.grant(right.second, right.first, {});
    };
    // A desk's date may be anything.
    const UtcTime issued = kTestDate - (24h * random_.below(300));
    one.command =
        Command::give(network.now, members[random_.below(kServers)].control,
                      editing(edit, one.summary), test_credentials("@anna", Role::kEdge, issued));
  }

  /// By any server's log, so that it holds through a change of keepers.
  [[nodiscard]] bool may_be_keeper(const Member& member) const {
    return std::ranges::any_of(members, [&](const Member& other) {
      const DecisionLog* log = other.control.log();
      return log != nullptr && std::ranges::count(log->keepers(), member.name(), &Keeper::name) > 0;
    });
  }

  void strike() {
    Member& member = members[random_.below(members.size())];
    const auto kind = random_.below(6);
    if (kind < 2) {
      cut_off.clear();
      for (const Member& one : members) {
        if (random_.chance(0.4)) cut_off.insert(one.address);
      }
    } else if (kind == 2 && !operations_.empty() && operations_.back().command) {
      operations_.back().command->is_killed = true;
    } else {
      Control::Stored disk = member.disk;
      const std::vector<Control::Stored>& old = disks_[member.address];
      // No log outlives the disks of most of its keepers.
      const bool may_lose = member.control.log() == nullptr || !has_lost_disk_;
      if (kind >= 4 && may_lose) {
        const bool is_old =
            kind == 5 && !old.empty() && (has_old_keepers_ || !may_be_keeper(member));
        disk = is_old ? old[random_.below(old.size())] : Control::Stored{};
        has_lost_disk_ |= member.control.log() != nullptr;
      }
      story_ += fmt::format("\nafter {} commands, {} restarts with {} disk, {}", operations_.size(),
                            member.name(),
                            disk == member.disk ? "its"
                            : disk[1].empty()   ? "an empty"
                                                : "an old",
                            cut_off.empty() ? "in no split" : "in a split");
      member.restart(std::move(disk));
      read_files(member);
    }
  }

  Random random_;
  bool has_old_keepers_;
  bool has_lost_disk_ = false;
  Rights plan_;
  RightsFile file_;
  std::vector<AdmittedServer> admitted_;
  std::deque<Operation> operations_;
  std::map<Address, std::vector<Control::Stored>> disks_;
  std::vector<std::string> alarms_;
  std::string story_;
};

class RandomOperators : public testing::TestWithParam<int> {
 protected:
  static void play(bool has_old_keepers) {
    const int more = GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
    play_seed(GetParam() + (100 * more), has_old_keepers);
  }

  static void play_seed(int seed, bool has_old_keepers) {
    SCOPED_TRACE(seed);
    World world(seed, has_old_keepers);
    for (int round = 0; round < 5 && !HasFailure(); ++round) {
      world.play_round();
      world.check();
    }
    const Outcome last = world.run(world.members[2], editing([](Rights&) {}));
    EXPECT_EQ(last.kind, kDone) << last.reason;
    EXPECT_GT(world.count(kDone), 0);
    RecordProperty("done", static_cast<int>(world.count(kDone)));
    RecordProperty("refused", static_cast<int>(world.count(kRefused)));
    RecordProperty("unknown", static_cast<int>(world.count(kUnknown)));
  }
};

TEST_P(RandomOperators, EveryDoneHoldsInOrder) { play(false); }
TEST_P(RandomOperators, AForkByAKeepersOldDiskEndsAndNamesWhatItLost) { play(true); }

using RandomOperatorsWithNoPlan = RandomOperators;
TEST_F(RandomOperatorsWithNoPlan, LoseNoDoneToASourceWithAnEmptyDiskInASplit) {
  for (const int seed : {4403, 5101}) play_seed(seed, false);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomOperators, testing::Range(0, 20));

}  // namespace
}  // namespace lockstep::test
