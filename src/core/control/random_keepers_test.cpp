// A set of any size, with a plan or admitted by hand, is given commands while it changes. Spares
// start late, servers are added, removed, replaced and given new keys, and not all get the newest
// files. Hosts are split, from the first start on, and stopped. Disks are full or unreadable, and
// in each round one server's may be empty or old, with or without the folder of its key.
//
// After each healing, the set must take a command, and every server's log must have each command
// that said Done where it said, and none that was refused.
//
// --gtest_repeat with --gtest_shuffle runs other seeds.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/control/test_member.h"

namespace lockstep::test {
namespace {

using enum Outcome::Kind;

/// What the owner's desk has written for the servers.
struct Files {
  RightsFile plan;
  std::vector<AdmittedServer> admitted;
  std::vector<ControlRecord> revocations;
};

struct Disk {
  Control::Stored state;
  std::optional<LogMark> mark;
};

struct Machine {
  Credentials key;
  Address address;
  Files files;
  Disk disk;
  std::vector<Disk> old_disks;
  std::unique_ptr<Member> node;
  bool has_run = false;
  bool is_removed = false;
  bool is_unreadable = false;

  [[nodiscard]] const std::string& name() const { return key.certificate.name; }
  [[nodiscard]] Role role() const { return key.certificate.role; }
};

class ChangingSet : public MemberSet {
 public:
  explicit ChangingSet(std::uint64_t seed, Duration longest_work = {})
      : MemberSet(seed),
        longest_work_(longest_work),
        random_(~seed),
        revokes_with_keep_(seed % 2 == 0) {
    network.one_way = 1ms * (5 + random_.below(190));
    network.loss = random_.between(0, 0.07);
    admit(Role::kSource);
    for (auto more = random_.below(5); more > 0; --more) admit(any_role());
    for (int edges = 0; edges < 2; ++edges) admit(Role::kEdge);
    write_files();
    tell(is_planned_ ? "there is a plan" : "there is no plan");
    if (random_.chance(0.5)) split();
    for (Machine& machine : machines_) {
      machine.files = files_;
      if (&machine == &machines_.front() || random_.chance(0.8)) start(machine);
    }
    pass(3s);
  }

  void play_round() {
    // Until it has met an edge, an only server has the only disk.
    may_lose_disk_ = has_healed_ || servers().size() > 1;
    for (auto steps = 5 + random_.below(15); steps > 0; --steps) {
      const auto kind = random_.below(10);
      if (kind < 4) {
        give_command(needs_folder_ || random_.chance(0.4));
      } else {
        kind < 8 ? strike() : change_set();
      }
      pass(1ms * random_.below(random_.chance(0.5) ? 800 : 8000));
      for (Machine& machine : machines_) machine.old_disks.push_back(machine.disk);
    }
  }

  void heal() {
    tell("all is mended");
    cut_off.clear();
    for (Machine& machine : machines_) {
      const bool is_spare = !machine.has_run && machine.role() != Role::kEdge;
      if (!is_spare && !machine.is_removed && !machine.node) start(machine);
      if (machine.node) mend_disk(machine);
    }
    pass(25s);
    Outcome last = await(give_command(true));
    // Only a spare's start shows that it has no log, unless another server can vouch for it.
    if (const std::vector<Machine*> spares = unvouched_spares();
        last.kind != kDone && !spares.empty()) {
      ++waits_for_spares;
      for (Machine* spare : spares) start(*spare);
      pass(15s);
      last = await(give_command(true));
    }
    ASSERT_EQ(last.kind, kDone) << "stuck: " << last.reason << story();
    pass(8s);
    has_healed_ = true;
    needs_folder_ = false;
  }

  void check() {
    for (const Machine* server : running_servers()) {
      std::map<std::string, std::uint64_t> places;
      for (const SignedEntry& entry : server->node->control.log()->entries())
        places[unpack<Change>(entry.change)->summary] = entry.position().index;
      for (const Given& one : given_) {
        const Outcome outcome = one.command->outcome.value_or(Outcome{kUnknown});
        if (outcome.kind == kUnknown) continue;
        ASSERT_EQ(places[one.summary], outcome.kind == kDone ? outcome.index : 0)
            << "lost: " << one.summary << " at " << server->name() << story();
      }
    }
  }

  [[nodiscard]] int count(Outcome::Kind kind) const {
    return static_cast<int>(std::ranges::count_if(given_, [kind](const Given& one) {
      return one.command->outcome && one.command->outcome->kind == kind;
    }));
  }

  int waits_for_spares = 0;

 private:
  struct Given {
    std::string summary;
    std::shared_ptr<Command> command;
    /// Null unless the command sees the admitting key's folder.
    const Machine* marked_by = nullptr;
    bool is_told = false;
  };

  void tell(const std::string& what) {
    story_ += fmt::format("\n{:.1f} s: {}", to_seconds(network.now.time_since_epoch()), what);
  }
  std::string story() {
    std::string text = story_;
    for (const Machine* server : running_servers()) {
      text += "\n" + server->name() + " has:";
      for (const SignedEntry& entry : server->node->control.log()->entries())
        text +=
            fmt::format(" {} {};", entry.position().index, unpack<Change>(entry.change)->summary);
    }
    return text;
  }

  auto& any_of(auto&& list) { return list.at(random_.below(list.size())); }
  Role any_role() { return random_.chance(0.25) ? Role::kSource : Role::kRelay; }
  [[nodiscard]] UtcTime date() const { return kTestDate + (network.now.time_since_epoch() - 1h); }

  std::vector<Machine*> servers() {
    std::vector<Machine*> found;
    for (Machine& machine : machines_) {
      if (machine.role() != Role::kEdge && !machine.is_removed) found.push_back(&machine);
    }
    return found;
  }
  std::vector<Machine*> running_servers() {
    std::vector<Machine*> found = servers();
    std::erase_if(found, [](const Machine* server) { return !server->node; });
    return found;
  }
  std::vector<Machine*> unvouched_spares() {
    const std::vector<Machine*> running = running_servers();
    const DecisionLog& log = *running.front()->node->control.log();
    const auto holds_log = [&](const Machine* server) {
      return std::ranges::count(server->node->control.mark()->servers, server->name(),
                                &KnownServer::name) > 0;
    };
    if (!log.keepers().empty() && std::ranges::count_if(running, holds_log) > 1) return {};
    std::vector<Machine*> spares = servers();
    std::erase_if(spares, [](const Machine* server) { return server->has_run; });
    return spares;
  }

  Machine& admit(Role role) {
    const std::string name = fmt::format("{:c}-{}-{}", static_cast<char>('a' + random_.below(26)),
                                         to_string(role), machines_.size());
    tell(name + " is admitted");
    return machines_.emplace_back(
        Machine{test_credentials(name, role, date()), network.new_address()});
  }

  void write_files() {
    Rights table;
    files_.admitted.clear();
    for (const Machine* server : servers()) {
      table.hosts.push_back({server->name(), server->role()});
      if (!is_planned_) files_.admitted.push_back({server->role(), server->name()});
    }
    if (is_planned_)
      files_.plan = RightsFile::sign(table, test_authority(), date(), files_.plan.as_previous());
  }

  void read_files(Machine& machine) {
    if (machine.role() == Role::kEdge) return;
    Control& control = machine.node->control;
    const Files& files = machine.files;
    for (const ControlRecord& revocation : files.revocations)
      control.issue(network.now, revocation);
    if (is_planned_) {
      control.note_admitted({}, files.revocations);
      control.file(network.now, files.plan);
    } else if (machine.role() == Role::kSource) {
      control.note_admitted(files.admitted);
    }
  }

  void start(Machine& machine) {
    tell(machine.name() + " starts");
    machine.has_run = true;
    machine.node =
        std::make_unique<Member>(network, machine.key, machine.address,
                                 machine.is_unreadable ? Control::Stored{} : machine.disk.state);
    Member& node = *machine.node;
    node.is_disk_full = machine.is_unreadable;
    if (machine.is_unreadable) node.control.note_unread(Unread::kLog);
    if (machine.disk.mark) node.control.note_mark(*machine.disk.mark);
    read_files(machine);
    if (longest_work_ > 0ns) node.work_slowly(0ms, longest_work_);
    for (Machine& one : machines_) {
      if (!one.node) continue;
      one.node->dialling.clear();
      for (const Machine* server : servers()) {
        if (server == &one) break;
        if (server->has_run) one.node->dialling.push_back(server->address);
      }
    }
  }

  void mend_disk(Machine& machine) const {
    machine.node->is_disk_full = false;
    if (!std::exchange(machine.is_unreadable, false)) return;
    machine.node->control.note_unread(Unread::kNothing);
    machine.node->control.restore(network.now, machine.node->disk = machine.disk.state);
  }

  void pass(Duration span) {
    for (const LocalTime end = network.now + span; network.now <= end;) {
      network.run_for(100ms);
      for (Machine& machine : machines_) {
        if (!machine.node || machine.is_unreadable) continue;
        machine.node->events.clear();
        machine.disk = {machine.node->disk, machine.node->control.mark()};
      }
      for (Given& one : given_) {
        const std::optional<Outcome>& outcome = one.command->outcome;
        if (!outcome || std::exchange(one.is_told, true)) continue;
        tell(fmt::format("{}: {}", one.summary, outcome->kind == kDone ? "Done" : outcome->reason));
        if (one.marked_by != nullptr && one.marked_by->disk.mark) mark_ = one.marked_by->disk.mark;
      }
    }
  }

  /// It is signed with the admitting key, or else with an operator's.
  std::shared_ptr<Command> give_command(bool sees_folder) {
    if (running_servers().empty()) return nullptr;
    const Machine& at = *any_of(running_servers());
    const std::string summary = fmt::format("command {}", given_.size());
    tell(fmt::format("{} at {}{}", summary, at.name(), sees_folder ? ", by the owner" : ""));
    Signer signer = test_credentials("@anna", Role::kEdge);
    if (sees_folder) {
      signer = test_authority();
      DeskRequest notes{.mark = mark_};
      for (const Machine* server : servers())
        notes.admitted.push_back({server->role(), server->name(), server->key.certificate.issued});
      at.node->control.serve(network.now, notes, [](LocalTime, const DeskAnswer&) {});
    }
    const auto draft = [summary](const FactMap&) {
      return Change{.summary = summary, .edits = {{summary, Bytes{}}}};
    };
    given_.push_back({summary, Command::give(network.now, at.node->control, draft, signer),
                      sees_folder ? &at : nullptr});
    return given_.back().command;
  }

  Outcome await(const std::shared_ptr<Command>& command) {
    while (!command->outcome) pass(0s);
    return *command->outcome;
  }

  void split() {
    cut_off.clear();
    std::string side;
    for (const Machine& machine : machines_) {
      if (!random_.chance(0.4)) continue;
      cut_off.insert(machine.address);
      side += " " + machine.name();
    }
    tell("apart are:" + side);
  }

  void lose_disk(Machine& server) {
    const bool is_old = random_.chance(0.5) && !server.old_disks.empty();
    const bool is_whole = random_.chance(0.5);
    tell(fmt::format("{} gets an {} {}", server.name(), is_old ? "old" : "empty",
                     is_whole ? "machine" : "state folder"));
    Disk other = is_old ? any_of(server.old_disks) : Disk{};
    if (!is_whole) other.mark = server.disk.mark;
    server.disk = std::move(other);
    if (server.disk.mark) return;
    // It is installed anew. Nothing on it could tell an only server that its set is not new too.
    server.files = files_;
    needs_folder_ = servers().size() == 1;
  }

  void strike() {
    const auto kind = random_.below(10);
    if (kind < 3) return split();
    Machine& machine = kind < 6 ? any_of(machines_) : *any_of(servers());
    if (!machine.has_run || machine.is_removed) return;
    if (kind == 6 && machine.node) {
      tell(machine.name() + (machine.node->is_disk_full ? "'s disk is mended" : "'s disk is full"));
      if (std::exchange(machine.node->is_disk_full, true)) mend_disk(machine);
      return;
    }
    machine.node.reset();
    if (kind == 3) return tell(machine.name() + " stops");
    machine.is_unreadable = kind == 7;
    if (machine.is_unreadable) tell(machine.name() + " cannot read its disk");
    if (kind > 7 && std::exchange(may_lose_disk_, false)) {
      lose_disk(machine);
      if (random_.chance(0.5)) split();
    }
    start(machine);
  }

  /// Some of the servers get the new files, or else the revocations by a command.
  void hand_out_files(const Machine* above_all) {
    write_files();
    for (Machine* server : servers()) {
      if (server != above_all && server->has_run && random_.chance(0.5)) continue;
      tell(server->name() + " gets the files");
      server->files = files_;
      if (server->node) read_files(*server);
    }
  }

  void change_set() {
    const auto kind = random_.below(6);
    Machine& server = *any_of(servers());
    if (!server.has_run) return start(server);
    if (kind < 2) {
      if (servers().size() < 6) hand_out_files(&admit(any_role()));
      return;
    }
    const bool loses_disk = kind >= 4;
    if (loses_disk && !std::exchange(may_lose_disk_, false)) return;
    files_.revocations.push_back(
        ControlRecord::revocation(test_authority(), server.name(), date() - 1ns));
    // One source stays, since none but a source can seat keepers.
    if (kind == 5 && &server != &machines_.front()) {
      tell(server.name() + " is removed");
      server.node.reset();
      server.is_removed = true;
      return hand_out_files(&machines_.front());
    }
    tell(server.name() + (loses_disk ? " is replaced" : " gets a new key"));
    server.key = test_credentials(server.name(), server.role(), date());
    if (revokes_with_keep_ && !is_planned_)
      files_.revocations.back() = ControlRecord::rotation(test_authority(), server.key.certificate);
    if (loses_disk) {
      server.node.reset();
      server.disk = {};
      server.old_disks.clear();
      needs_folder_ = servers().size() == 1;
    }
    if (server.node) server.node->links.replace_credentials(network.now, server.key);
    hand_out_files(&server);
    if (!server.node) start(server);
  }

  Duration longest_work_;
  Random random_;
  /// Or else the owner revokes a key before admitting the next.
  bool revokes_with_keep_;
  bool is_planned_ = random_.chance(0.5);
  std::deque<Machine> machines_;
  /// These two are in the admitting key's folder.
  Files files_;
  std::optional<LogMark> mark_;
  std::vector<Given> given_;
  bool has_healed_ = false;
  bool may_lose_disk_ = false;
  bool needs_folder_ = false;
  std::string story_;
};

void play_and_check(ChangingSet& set) {
  for (int round = 0; round < 4 && !testing::Test::HasFailure(); ++round) {
    set.play_round();
    set.heal();
    if (!testing::Test::HasFailure()) set.check();
  }
}

TEST(TwoServersAdmittedByHand, OneThatIsCutOffWithAnOldDiskConfirmsNothing) {
  ChangingSet set(101799);
  play_and_check(set);
}

TEST(AHealedSet, TakesACommandThoughAnUnconfirmedEntryWasLostWithItsOnlyDisk) {
  ChangingSet set(205757);
  play_and_check(set);
}

/// Worlds that have lost a Done or ended stuck.
class FoundKeepers : public testing::TestWithParam<int> {};

TEST_P(FoundKeepers, EveryDoneStandsAndAHealedSetTakesACommand) {
  ChangingSet set(GetParam());
  play_and_check(set);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FoundKeepers,
                         testing::Values(200675, 200992, 201076, 203060, 203081, 205556, 206301,
                                         206688, 207334, 500087),
                         testing::PrintToStringParamName());

class RandomKeepers : public testing::TestWithParam<int> {};

TEST_P(RandomKeepers, EveryDoneStandsAndAHealedSetTakesACommand) {
  const int more = GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
  const int seed = GetParam() + (100 * more);
  SCOPED_TRACE(seed);
  ChangingSet set(seed);
  play_and_check(set);
  RecordProperty("done", set.count(kDone));
  RecordProperty("refused", set.count(kRefused));
  RecordProperty("unknown", set.count(kUnknown));
  RecordProperty("waits_for_spares", set.waits_for_spares);
}

TEST_P(RandomKeepers, ThatHoldsWhenServersWorkSlowlyAside) {
  const int more = GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
  const int seed = GetParam() + (100 * more);
  SCOPED_TRACE(seed);
  ChangingSet set(seed, seed % 2 == 0 ? 20ms : 500ms);
  play_and_check(set);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomKeepers, testing::Range(0, 100));

}  // namespace
}  // namespace lockstep::test
