// Operators with any date give commands and reload plans beside any host, while hosts are split,
// killed, and given old or empty disks. After each healing, every host must obey the last confirmed
// command about each thing. A command that failed or was killed may take effect, but undoes no
// later one.
//
// One thing is granted to a split with a source on each side: where both say Done, a withdrawal
// wins over a later grant that did not know of it. And a plan yields to any withdrawal that it
// crosses.
//
// --gtest_repeat with --gtest_shuffle runs other seeds.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "app/console/filed_records.h"
#include "app/console/rights_order.h"
#include "core/control/test_member.h"

namespace lockstep::test {
namespace {

using Records = std::vector<ControlRecord>;

constexpr size_t kSources = 2;
constexpr size_t kServers = 5;
constexpr size_t kHosts = 7;
const std::vector<std::string> kSites{"oslo", "rome", "lima"};
const std::vector<std::string> kFeeds{"cup", "clips"};
/// The second follows the first at once.
const std::vector<Rights::Match> kMatches{{"early", kFeeds, {kTestDate + 1h, kTestDate + 3h}},
                                          {"late", kFeeds, {kTestDate + 3h, kTestDate + 5h}}};
/// In each match, and in neither.
const std::array kMoments{kTestDate + 2h, kTestDate + 4h, kTestDate + 6h};

Role role_of(size_t index) {
  return index < kSources ? Role::kSource : index < kServers ? Role::kRelay : Role::kEdge;
}

/// A site, a feed and a moment.
using Right = std::tuple<std::string, std::string, UtcTime>;

std::vector<Right> rights_in(const Rights::Grant& grant) {
  std::vector<Right> rights;
  for (const std::string& feed : kFeeds) {
    for (const UtcTime moment : kMoments) {
      if ((grant.feed == feed || grant.feed == kEvery) && grant.period.contains(moment))
        rights.emplace_back(grant.holders.at(0), feed, moment);
    }
  }
  return rights;
}

/// What the confirmed commands have made of one thing.
template <class Value>
struct Expected {
  /// Nothing if a command that failed may have changed it since.
  std::optional<Value> value{Value{}};

  void note(const Value& ordered, bool is_confirmed) {
    if (is_confirmed) {
      value = ordered;
    } else if (value != ordered) {
      value.reset();
    }
  }
};

class RandomOperators : public testing::TestWithParam<std::uint64_t> {
 protected:
  struct Machine {
    Address address;
    std::optional<Member> node;
    Config file;
    /// All that it has ever stored, the present last.
    std::vector<Bytes> disks{{}};
  };

  RandomOperators() {
    network.loss = 0.05;
    network.tamper = [this](const Datagram& datagram) {
      return cut_off.contains(datagram.from) == cut_off.contains(datagram.to);
    };
    Rights first{.matches = kMatches};
    for (size_t index = 0; index < kServers; ++index)
      first.hosts.push_back({fmt::format("host-{}", index), role_of(index)});
    plan = first.sign_after({}, test_authority(), kTestDate, Rights::Others::kMayBeOverruled);
    for (Machine& machine : machines) machine.address = network.new_address();
    for (size_t index = 0; index < kHosts; ++index) {
      if (index < kServers) machines.at(index).file.rights = plan;
      start(index, {});
    }
    heal();
  }

  Control& control(size_t index) { return machines.at(index).node->control; }
  template <class List>
  const auto& any_of(const List& list) {
    return list.at(random.below(list.size()));
  }
  [[nodiscard]] UtcTime true_date() const { return kTestDate + network.now.time_since_epoch(); }
  UtcTime any_date() {
    // Virtual time stands still between commands, and a real clock never reads the same twice.
    return true_date() + Duration(random.below(1'000'000)) +
           (random.chance(0.3) ? 24h * (random.chance(0.5) ? 30 : -400) : 0h);
  }
  void tell(const std::string& line) { story += line + '\n'; }

  void start(size_t index, const Bytes& disk) {
    Machine& machine = machines.at(index);
    Member& node = machine.node.emplace(
        network, test_credentials(fmt::format("host-{}", index), role_of(index)), machine.address);
    node.links.set_host_date(network.now, date_at(index));
    node.control.restore(network.now, disk);
    machine.disks.push_back(disk);
    issue_filed_records(network.now, machine.file, node.control, node);
    for (size_t server = 0; server < std::min(index, kServers); ++server) {
      node.dialling.push_back(machines.at(server).address);
    }
    node.urgency = Urgency::kBackground;
  }

  [[nodiscard]] UtcTime date_at(size_t index) const {
    return true_date() + (index == fast_host ? 24h * 100 : 0h);
  }

  /// Data that no other disk has cannot be expected back.
  bool has_copy(size_t index) {
    const auto records_on = [](const Machine& machine) {
      return decode<Records>(machine.disks.back()).value_or(Records{});
    };
    RecordSet others;
    for (const Machine& machine : machines) {
      for (const ControlRecord& record : records_on(machine)) {
        if (&machine != &machines.at(index) && others.is_news(record)) others.add(record);
      }
    }
    return std::ranges::none_of(records_on(machines.at(index)),
                                std::bind_front(&RecordSet::is_news, &others));
  }

  void disturb() {
    if (random.chance(0.4)) {
      cut_off.clear();
      std::vector<size_t> side;
      for (size_t index = 0; index < kHosts; ++index) {
        if (!random.chance(0.3)) continue;
        cut_off.insert(machines.at(index).address);
        side.push_back(index);
      }
      tell(fmt::format("cut off: {}", fmt::join(side, " ")));
    }
    for (Machine& machine : machines) {
      if (auto saved = machine.node->control.take_unsaved()) machine.disks.push_back(*saved);
    }
    if (const size_t index = random.below(kHosts); random.chance(0.5)) {
      const std::vector<Bytes>& disks = machines.at(index).disks;
      const size_t disk = !has_copy(index) || random.chance(0.3) ? disks.size() - 1
                          : random.chance(0.5)                   ? 0
                                                                 : random.below(disks.size());
      tell(fmt::format("{} restarts with disk {} of {}", index, disk, disks.size() - 1));
      start(index, Bytes(disks[disk]));
    }
    network.run_for(100ms * (random.chance(0.5) ? 0 : random.below(30)));
  }

  /// Waits as a command does. Returns whether a source has confirmed it.
  bool reaches_source(size_t index, bool waits_for_peers = true) {
    const bool mends = random.chance(0.15);
    bool has_reached = false;
    for (Duration waited{}; waited < (has_reached ? 5s : 10s); waited += 50ms) {
      if (mends && waited == 3s) cut_off.clear();
      has_reached |= control(index).agrees_with_source(false);
      if (has_reached && (!waits_for_peers || control(index).peers_behind() == 0)) break;
      network.run_for(50ms);
    }
    if (mends && cut_off.empty()) tell("the cut has ended meanwhile");
    return has_reached;
  }

  bool knows_of(size_t index, const std::vector<UtcTime>& versions) {
    const SignedRights table = SignedRights::together(control(index).rights_pages()).value();
    return std::ranges::all_of(versions, std::bind_front(&SignedRights::is_or_covers, &table));
  }

  /// `knows` is asked about the withdrawals that would overrule it.
  void note_grant(const Rights::Grant& grant, bool is_confirmed, const auto& knows) {
    // A grant that is overruled in part falls whole.
    for (const Right& right : rights_in(grant)) is_confirmed &= knows(withdrawals[right]);
    for (const Right& right : rights_in(grant)) rights[right].note(true, is_confirmed);
  }

  void note_withdrawal(const Rights::Grant& withdrawn, bool is_confirmed) {
    // So does a wider one that it has crossed with.
    for (const Right& right : rights_in({withdrawn.feed, withdrawn.holders})) {
      if (may_have_whole.contains({std::get<0>(right), std::get<1>(right)}))
        rights[right].note(false, false);
    }
    for (const Right& right : rights_in(withdrawn)) rights[right].note(false, is_confirmed);
  }

  Rights::Grant any_grant() {
    return {
        any_of(kFeeds), {any_of(kSites)}, random.chance(0.6) ? any_of(kMatches).right() : Period{}};
  }

  static void take_out(Rights& table, const Rights::Grant& gone) {
    for (Rights::Grant& held : table.grants) {
      if ((gone.feed == kEvery || held.feed == gone.feed) &&
          (gone.period == Period{} || held.period == gone.period))
        std::erase(held.holders, gone.holders.at(0));
    }
    std::erase_if(table.grants, [](const Rights::Grant& held) { return held.holders.empty(); });
  }

  void change_rights(size_t index) {
    Records present;
    try {
      present = control(index).rights_pages();
    } catch (const std::runtime_error&) {
      return;
    }
    if (present.empty()) present = without_overruling(plan);
    const Rights before = Rights::from_pages(present).value();
    Rights table = before;
    Rights::Grant subject = any_grant();
    if (random.chance(0.45)) {
      table.grant(subject.feed, subject.holders[0], subject.period);
      return command(index, present, table, {.granted = {subject}});
    }
    if (random.chance(0.2)) subject = {std::string(kEvery), subject.holders};
    take_out(table, subject);
    const auto match = std::ranges::find(kMatches, subject.period, &Rights::Match::right);
    if (match != kMatches.end()) subject.period = match->own_time();
    if (table == before || table.leaves_some_of(subject)) return;
    command(index, present, table, {.withdrawn = {subject}});
  }

  struct Desk final : RightsDesk {
    struct Killed {};

    Desk(RandomOperators& own, size_t beside) : test(own), index(beside) {}

    Records rights() override { return test.control(index).rights_pages(); }
    UtcTime date() override { return test.any_date(); }
    Progress hand_in(const Records& pages, Wait wait) override {
      for (const ControlRecord& page : pages) test.machines.at(index).node->issue(page);
      if (wait == Wait::kNotAtAll) return {};
      versions.push_back(pages[0].version);
      has_reached = test.reaches_source(index, wait == Wait::kForAll);
      // The operator loses patience.
      if (!has_reached && test.random.chance(0.5)) throw Killed{};
      const bool holds = test.control(index).holds(pages[0]);
      return {.hindrance = holds ? "" : "overtaken",
              .is_overtaken = !holds,
              .has_reached_source = has_reached};
    }

    RandomOperators& test;
    size_t index;
    /// Of the tables that it waited for, and whether a source had the last.
    std::vector<UtcTime> versions;
    bool has_reached = false;
  };

  /// As `lockstep grant` and `withdraw`.
  void command(size_t index, const Records& present, const Rights& table,
               const Rights::Named& named) {
    const bool grants = !named.granted.empty();
    const Rights::Grant& subject = (grants ? named.granted : named.withdrawn).at(0);
    const bool is_by_operator = random.chance(0.3);
    const Signer signer = is_by_operator ? Signer(operator_key()) : test_authority();
    Desk desk(*this, index);
    bool is_confirmed = false;
    bool is_killed = false;
    try {
      const Progress progress = order_rights(desk, signer, present, table, named);
      is_confirmed = progress.has_reached_source && progress.hindrance.empty();
    } catch (const Desk::Killed&) {
      is_killed = true;
    } catch (const std::runtime_error&) {
      if (desk.versions.empty()) return;
    }
    const bool has_reached = desk.has_reached;
    tell(fmt::format("at {}: {} {} {}{}{}: {}", index, grants ? "grant" : "withdraw", subject.feed,
                     subject.holders[0], period_text(subject.period),
                     is_by_operator ? " by the operator" : "",
                     is_confirmed  ? "done"
                     : is_killed   ? "killed"
                     : has_reached ? "crossed"
                                   : "failed"));
    if (grants) {
      if (subject.period == Period{}) may_have_whole.emplace(subject.holders[0], subject.feed);
      note_grant(subject, is_confirmed,
                 [&](const auto& tables) { return knows_of(index, tables); });
    } else {
      note_withdrawal(subject, is_confirmed);
      for (const Right& right : rights_in(subject)) {
        (has_reached ? withdrawals : failed_withdrawals)[right].push_back(desk.versions.back());
      }
    }
    network.run_for(500ms);
  }

  /// Runs the plan with these grants, and reloads one server. A plan that is refused is put back.
  bool reload_plan(size_t index, const Rights& wanted) {
    Machine& machine = machines.at(index);
    const Records previous = without_overruling(plan);
    Rights table = Rights::from_pages(previous).value();
    const std::vector<Statement> before = statements_of(table);
    table.grants = wanted.grants;
    table.planned_at = Rights::version_after(previous, any_date());
    const std::vector<Statement> in_force = statements_of(*control(index).table());
    Config file = machine.file;
    file.rights = table.sign_after(previous, test_authority(), table.planned_at,
                                   Rights::Others::kMayBeOverruled);
    if (!issue_filed_records(network.now, file, control(index), *machine.node).empty()) {
      issue_filed_records(network.now, machine.file, control(index), *machine.node);
      return false;
    }
    machine.file = file;
    plan = file.rights;
    // A node that is alone decides later.
    const bool is_confirmed = control(index).holds(plan[0]);
    tell(fmt::format("at {}: the plan is {}:\n{}", index, is_confirmed ? "taken" : "presumed",
                     Rights{.grants = table.grants}.listing()));
    const std::vector<Statement> after = statements_of(table);
    const RightsIndex planned(table);
    for (const Statement& gone : before) {
      if (std::ranges::count(after, gone) > 0) continue;
      const Rights::Grant grant{gone.group, {gone.member}, gone.period};
      note_withdrawal(grant, false);
      for (const Right& right : rights_in(grant)) {
        const auto& [site, feed, moment] = right;
        withdrawals[right].push_back(plan[0].version);
        if (!planned.allows(node_id(site), feed, moment)) rights[right].note(false, is_confirmed);
      }
    }
    const SignedRights own = SignedRights::together(without_overruling(plan)).value();
    for (const Statement& added : after) {
      if (std::ranges::count(before, added) > 0) continue;
      if (added.period == Period{}) may_have_whole.emplace(added.member, added.group);
      // To write down what is in force is no new word on it.
      bool is_new = std::ranges::count(in_force, added) == 0;
      for (const Right& right : rights_in({added.group, {added.member}, added.period})) {
        is_new &= std::ranges::all_of(failed_withdrawals[right],
                                      std::bind_front(&SignedRights::is_or_covers, &own));
      }
      note_grant({added.group, {added.member}, added.period}, is_confirmed && is_new,
                 [&](const auto& tables) {
                   return std::ranges::all_of(tables,
                                              std::bind_front(&SignedRights::is_or_covers, &own));
                 });
    }
    return true;
  }

  void change_plan(size_t index) {
    // The operator first puts into the plan what has been done by hand.
    if (!control(index).table()) return;
    Rights wanted = *control(index).table();
    if (!reload_plan(index, wanted)) return;
    network.run_for(100ms * random.below(10));
    const Rights::Grant subject = any_grant();
    if (random.chance(0.5)) {
      wanted.grant(subject.feed, subject.holders[0], subject.period);
    } else {
      take_out(wanted, subject);
    }
    reload_plan(index, wanted);
  }

  void give_control(size_t index) {
    ControlRecord record =
        random.chance(0.5)
            ? ControlRecord{.kind = RecordKind::kBan, .subject = "relay"}
            : ControlRecord{.kind = any_of(std::array{RecordKind::kLatency, RecordKind::kOffAir}),
                            .latency = 1s + (1ms * random.below(1000))};
    record.in_force = random.chance(0.6);
    try {
      const UtcTime date = control(index).date_for_controls(network.now, {}, date_at(index));
      if (index >= kSources || random.chance(0.3)) {
        record.version = control(index).version_for(record, date);
        record.sign_as(test_authority());
      }
      machines.at(index).node->issue(record, date);
    } catch (const std::runtime_error&) {
      return;
    }
    const bool is_confirmed = reaches_source(index) && control(index).holds(record);
    tell(fmt::format("at {}: {}: {}", index, describe(record), is_confirmed ? "done" : "failed"));
    controls[record.kind].note(record.in_force ? describe(record) : "", is_confirmed);
    network.run_for(100ms);
  }

  [[nodiscard]] Credentials operator_key() const {
    return test_credentials(fmt::format("@operator-{}", operators_gone), Role::kEdge);
  }

  void revoke(size_t index) {
    const bool is_of_operator = random.chance(0.5);
    const Certificate key =
        is_of_operator
            ? operator_key().certificate
            : test_credentials(fmt::format("guest-{}", random.next()), Role::kEdge).certificate;
    Config file = machines.at(index).file;
    file.revocations.push_back(ControlRecord::revocation(test_authority(), key.name, kTestDate));
    const ControlRecord& revocation = file.revocations.back();
    bool is_confirmed = false;
    if (is_of_operator || random.chance(0.5)) {
      issue_filed_records(network.now, file, control(index), *machines.at(index).node);
      is_confirmed = control(index).holds(revocation);
      if (is_confirmed) machines.at(index).file = file;
      issue_filed_records(network.now, machines.at(index).file, control(index),
                          *machines.at(index).node);
    } else {
      machines.at(index).node->issue(revocation);
      is_confirmed = reaches_source(index);
    }
    tell(fmt::format("at {}: revoke {}: {}", index, key.name, is_confirmed ? "done" : "failed"));
    if (!is_confirmed) return;
    revoked.push_back(key);
    if (is_of_operator) ++operators_gone;
  }

  void heal() {
    tell("healed");
    cut_off.clear();
    network.run_for(15s);
  }

  void check(Control& host) {
    EXPECT_EQ(host.listing(), control(0).listing());
    for (const auto& [right, expected] : rights) {
      const auto& [site, feed, moment] = right;
      if (!expected.value) continue;
      EXPECT_EQ(host.rights().allows(node_id(site), feed, moment), *expected.value)
          << site << ' ' << feed << ' ' << date_text(moment);
    }
    const Policy policy = host.policy_for("cup", kTestDate);
    const auto expect = [&](const ControlRecord& obeyed) {
      const std::string said = obeyed.in_force ? describe(obeyed) : "";
      EXPECT_EQ(said, controls[obeyed.kind].value.value_or(said));
    };
    expect(
        {.kind = RecordKind::kBan, .subject = "relay", .in_force = policy.bans(node_id("relay"))});
    expect({.kind = RecordKind::kLatency,
            .in_force = policy.latency.has_value(),
            .latency = policy.latency.value_or(0s)});
    expect({.kind = RecordKind::kOffAir, .in_force = policy.off_air});
    for (const Certificate& key : revoked) EXPECT_TRUE(host.revocations()->contains(key.id()));
  }

  const std::uint64_t seed =
      GetParam() +
      (GTEST_FLAG_GET(shuffle) ? 1000 * testing::UnitTest::GetInstance()->random_seed() : 0);
  TestNetwork network{seed};
  Random random{seed};
  const size_t fast_host = random.below(kHosts + 1);
  std::array<Machine, kHosts> machines;
  std::set<Address> cut_off;
  Records plan;
  std::string story;

  std::map<Right, Expected<bool>> rights;
  /// The tables of those that do not yield to a grant.
  std::map<Right, std::vector<UtcTime>> withdrawals;
  std::map<Right, std::vector<UtcTime>> failed_withdrawals;
  /// The sites and feeds that were ever named by a grant for all time.
  std::set<std::pair<std::string, std::string>> may_have_whole;
  std::map<RecordKind, Expected<std::string>> controls;
  std::vector<Certificate> revoked;
  int operators_gone = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomOperators, testing::Range<std::uint64_t>(1, 41));

TEST_P(RandomOperators, NoConfirmedCommandIsUndoneAndNoSiteHasWhatTheyDenyIt) {
  for (const std::string& site : kSites) {
    for (const Right& right : rights_in({std::string(kEvery), {site}})) rights[right] = {};
  }
  controls[RecordKind::kOffAir].value = "the feed is off air";
  for (int step = 1; step <= 60 && !HasFailure(); ++step) {
    disturb();
    if (const size_t kind = random.below(10); kind < 6) {
      change_rights(random.below(kHosts));
    } else if (kind < 7) {
      change_plan(random.below(kServers));
    } else if (kind < 9) {
      give_control(random.below(kHosts));
    } else {
      revoke(random.below(kServers));
    }
    for (size_t server = 0; server < kServers; ++server) {
      EXPECT_FALSE(allows(*machines.at(server).node, "stranger"));
    }
    if (step % 10 != 0) continue;
    heal();
    for (size_t index = 0; index < kHosts && !HasFailure(); ++index) check(control(index));
  }
  EXPECT_FALSE(HasFailure()) << "seed " << seed << ":\n" << story << control(0).listing();
}

}  // namespace
}  // namespace lockstep::test
