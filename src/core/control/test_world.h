#pragma once

// A set whose operators give random commands while its hosts fail, and the checks of what they were
// told. A test derives from World to add commands or faults of its own.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/control/test_member.h"

namespace lockstep::test::operators {

using enum Outcome::Kind;

inline const std::vector<std::string> kSites{"oslo", "rome", "lima"};
inline const std::vector<std::string> kFeeds{"cup", "clips"};

/// The second follows the first at once.
inline const std::vector<Rights::Match> kMatches{
    {"early", kFeeds, {kTestDate + 1h, kTestDate + 3h}},
    {"late", kFeeds, {kTestDate + 3h, kTestDate + 5h}}};
/// In each match, and in neither.
inline const std::array kMoments{kTestDate + 2h, kTestDate + 4h, kTestDate + 6h};

struct Model {
  /// A site, a feed, and when. A right to a match has no feed, and is for both.
  using Right = std::tuple<std::string, std::string, Period>;

  std::set<Right> rights;
  std::optional<Duration> latency;
  bool bans_relay = false;
  /// The first match has yet to begin.
  bool is_off_air = true;
  /// By site.
  std::map<std::string, UtcTime> parts;

  [[nodiscard]] bool allows(const std::string& site, const std::string& feed, UtcTime at) const {
    return std::ranges::any_of(rights, [&](const Right& right) {
      const auto& [holder, name, period] = right;
      return holder == site && (name == feed || name.empty()) && period.contains(at);
    });
  }
};

struct Operation {
  /// That of its entry, and unique.
  std::string summary;
  std::function<void(Model&)> effect;
  LocalTime began;
  LocalTime ended = kNever;
  std::optional<Outcome> outcome;
  std::shared_ptr<Command> command;
  /// The names of the operator who signed it, and of the key that it revokes.
  std::string author;
  std::string revokes;
};

class World : public MemberSet {
 public:
  World(std::uint64_t seed, size_t servers)
      : MemberSet(seed), server_count_(servers), random_(~seed) {
    network.one_way = 1ms * (5 + random_.below(190));
    network.loss = random_.between(0, 0.1);
    for (size_t index = 0; index < server_count_; ++index) {
      const Role role = index < source_count_ ? Role::kSource : Role::kRelay;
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
  virtual ~World() = default;

  void play_round() {
    has_lost_disk_ = false;
    for (auto steps = 5 + random_.below(15); steps > 0; --steps) {
      for (Member& member : members) disks_[member.address].push_back(member.disk);
      random_.chance(0.6) ? give_command() : strike();
      pass(1ms * random_.below(random_.chance(0.7) ? 600 : 6000));
      for (size_t index = 0; index < server_count_; ++index)
        EXPECT_FALSE(members[index].allows("stranger"));
    }
    cut_off.clear();
    pass(25s);
  }

  virtual void check() {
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
    for (const Operation& one : operations_)
      one.revokes.empty() ? check_place(one, places) : check_revocation(one, places);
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

 protected:
  void read_files(Member& member) {
    if (member.links.credentials().certificate.role == Role::kSource && plan_.hosts.empty())
      member.control.note_admitted(admitted_);
    const UtcTime date = kTestDate + network.now.time_since_epoch() +
                         (&member == &members[fast_host_] ? 24h * 100 : 0h);
    member.links.set_host_date(network.now, date);
    member.control.handle_date(network.now, date);
    member.control.file(network.now, files_.try_emplace(member.address, file_).first->second);
  }

  void check_place(const Operation& one, const std::map<std::string, std::uint64_t>& places) {
    const bool is_in = places.contains(one.summary);
    if (one.outcome && one.outcome->kind == kDone) {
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

  void check_revocation(const Operation& one, const std::map<std::string, std::uint64_t>& places) {
    if (!one.outcome || one.outcome->kind != kDone) return;
    for (const Member& member : members) {
      EXPECT_TRUE(member.control.revocations()->contains(node_id(one.revokes)))
          << one.summary << " is lost at " << member.name() << story_;
    }
    for (const Operation& later : operations_) {
      if (later.author != one.revokes || later.began <= one.ended) continue;
      EXPECT_FALSE(places.contains(later.summary))
          << later.summary << " came after " << one.summary << story_;
    }
  }

  static void check_obedience(const Member& member, Model& model) {
    const bool is_edge = member.control.log() == nullptr;
    bool is_told_of_controls = !is_edge;
    for (const std::string& site : kSites) {
      for (const std::string& feed : kFeeds) {
        for (const UtcTime moment : kMoments) {
          const bool may = (!is_edge || site == member.name()) && model.allows(site, feed, moment);
          EXPECT_EQ(member.control.rights().allows(node_id(site), feed, moment), may)
              << member.name() << ' ' << site << ' ' << feed << ' ' << date_text(moment);
          is_told_of_controls |= may && feed == "cup";
        }
      }
    }
    EXPECT_EQ(member.control.own_part().value_or(SealedPart{}).version, model.parts[member.name()]);
    if (!is_told_of_controls) return;
    EXPECT_EQ(member.policy().latency, model.latency);
    EXPECT_EQ(member.policy().bans(node_id("relay")), model.bans_relay);
    // An edge knows only the matches that it has a right to, but each of them is yet to begin.
    EXPECT_EQ(member.policy().off_air, model.is_off_air);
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
          // A lone keeper puts a change into force before it is confirmed.
          EXPECT_TRUE(event.name != "change_lost" || server_count_ == 2) << event.message << story_;
        }
      }
    }
  }

  const auto& any_of(const auto& list) { return list.at(random_.below(list.size())); }
  /// A desk's.
  UtcTime any_date() {
    return kTestDate + network.now.time_since_epoch() + Duration(operations_.size()) +
           (random_.chance(0.3) ? 24h * (random_.chance(0.5) ? 30 : -400) : 0h);
  }
  [[nodiscard]] std::string any_operator() {
    return fmt::format("@operator-{}", operators_gone_ + (random_.chance(0.8) ? 1 : 0));
  }

  void request(Operation& one, Member& at, DeskRequest asked) {
    at.control.serve(network.now, std::move(asked),
                     [&one](LocalTime now, const DeskAnswer& answer) {
                       one.outcome = answer.outcome;
                       one.ended = now;
                     });
  }

  void sign(Operation& one, const Command::Draft& draft, bool needs_admitting_key = false) {
    Signer signer = test_authority();
    if (!needs_admitting_key && random_.chance(0.6)) {
      one.author = any_operator();
      signer = test_credentials(one.author, Role::kEdge, kTestDate - (24h * random_.below(300)));
    }
    const auto named = [draft, summary = one.summary, date = any_date()](const FactMap& facts) {
      return Change{.summary = summary, .date = date, .edits = draft(facts).edits};
    };
    one.command =
        Command::give(network.now, members[random_.below(server_count_)].control, named, signer);
  }

  void give_control(Operation& one) {
    using enum RecordKind;
    ControlRecord control{.kind = any_of(std::array{kLatency, kBan, kOffAir}),
                          .in_force = random_.chance(0.6),
                          .latency = 1s + (1ms * random_.below(1000))};
    if (control.kind == kBan) control.subject = "relay";
    one.effect = [control](Model& model) {
      if (control.kind == kBan) model.bans_relay = control.in_force;
      if (control.kind == kOffAir) model.is_off_air = control.in_force;
      if (control.kind == kLatency)
        model.latency = control.in_force ? std::optional(control.latency) : std::nullopt;
    };
    if (random_.chance(0.3)) return sign(one, for_all_feeds(control));
    // The end is far off, and only tells this entry from others.
    const UtcTime until = kTestDate + (24h * (1000 + operations_.size()));
    one.summary = describe(control) + period_text({.until = until});
    request(one, members[random_.below(source_count_)],
            {.kind = DeskRequest::Kind::kControl, .records = {control}, .until = until});
  }

  std::function<void(Rights&)> any_edit(Operation& one) {
    const std::string& site = any_of(kSites);
    const Rights::Match& match = any_of(kMatches);
    const bool grants = random_.chance(0.5);
    if (random_.chance(0.3)) {
      one.effect = [=](Model& model) {
        model.rights.erase({site, "", match.period});
        if (grants) model.rights.emplace(site, "", match.period);
      };
      return [=](Rights& table) {
        table.withdraw_match(match.name, site);
        if (grants) table.match_grants.push_back({match.name, {site}});
      };
    }
    const std::string& feed = any_of(kFeeds);
    const Period period = random_.chance(0.6) ? match.right() : Period{};
    one.effect = [=](Model& model) {
      model.rights.erase({site, feed, period});
      if (grants) model.rights.emplace(site, feed, period);
    };
    return [=](Rights& table) {
      for (Rights::Grant& held : table.grants) {
        if (held.feed == feed && held.period == period) std::erase(held.holders, site);
      }
      if (grants) table.grants.push_back({feed, {site}, period});
    };
  }

  /// The plan is what one server has in force, which may be stale, with one edit. It must have that
  /// effect or none.
  void change_plan(Operation& one) {
    const DecisionLog& seen = *members[random_.below(server_count_)].control.log();
    Rights table = table_in(seen.facts()).value();
    any_edit(one)(table);
    const std::array previous{
        FiledTable{*seen.facts().get<TableStamp>(fact::kStamp), {}, seen.position().edition}};
    const std::string planner = fmt::format("@planner-{}", operations_.size());
    const RightsFile file =
        RightsFile::sign(table, test_credentials(planner, Role::kEdge), any_date(), previous);
    one.summary = fmt::format("the rights signed {} by {} are in force",
                              date_text(file.read()->stamp.serial), planner);
    Member& server = members[random_.below(server_count_)];
    if (random_.chance(0.5))
      return request(one, server, {.kind = DeskRequest::Kind::kFile, .file = file});
    files_[server.address] = file;
    read_files(server);
  }

  void apply_part(Operation& one) {
    const std::string& site = any_of(kSites);
    const UtcTime version = any_date();
    const auto pages =
        seal_part(Bytes(random_.below(20'000)), test_credentials(site, Role::kEdge).certificate,
                  seed_of(site), test_authority(), version);
    one.effect = [=](Model& model) { model.parts[site] = version; };
    sign(one, [=](const FactMap&) { return Change{.edits = edits_for_part(site, pages)}; }, true);
  }

  void revoke(Operation& one) {
    one.revokes = random_.chance(0.5) ? fmt::format("@operator-{}", ++operators_gone_)
                                      : fmt::format("guest-{}", operations_.size());
    request(one, members[random_.below(server_count_)],
            {.kind = DeskRequest::Kind::kRevoke,
             .records = {ControlRecord::revocation(test_authority(), one.revokes, kTestDate)}});
  }

  virtual void give_command() {
    Operation& one = operations_.emplace_back(Operation{.began = network.now});
    one.summary = fmt::format("command {}", operations_.size());
    const auto kind = random_.below(10);
    if (kind < 3) return give_control(one);
    if (kind < 7) return sign(one, editing(any_edit(one)));
    if (kind < 8) return change_plan(one);
    kind < 9 ? apply_part(one) : revoke(one);
  }

  virtual void strike() {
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
        const bool is_old = kind == 5 && !old.empty();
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

  size_t server_count_;
  size_t source_count_ = server_count_ > 3 ? 2 : 1;
  Random random_;
  size_t fast_host_ = random_.below(server_count_ + kSites.size());
  size_t operators_gone_ = 0;
  bool has_lost_disk_ = false;
  Rights plan_{.matches = kMatches};
  RightsFile file_;
  std::vector<AdmittedServer> admitted_;
  std::deque<Operation> operations_;
  std::map<Address, std::vector<Control::Stored>> disks_;
  std::map<Address, RightsFile> files_;
  std::string story_;
};

/// --gtest_repeat with --gtest_shuffle runs other seeds.
inline int shuffled(int seed) {
  const int more = GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
  return seed + (100 * more);
}

}  // namespace lockstep::test::operators
