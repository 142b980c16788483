// Two desks edit and apply a plan while commands sell, withdraw, extend and end. The product reads
// real plans and keeps a real log. After each step, every edge, hub and taker must have the feeds,
// times and languages that the model gives it, and no plan may undo a command without a word.
//
// --gtest_repeat with --gtest_shuffle runs other seeds.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "app/console/orders.h"
#include "app/plan/plan_rights.h"
#include "core/base/taker_name.h"
#include "core/base/utc_text.h"
#include "core/control/hubs.h"
#include "core/control/overlay.h"
#include "core/control/rules.h"
#include "core/control/test_member.h"
#include "lab/rights/model.h"

namespace lockstep::lab::rights {
namespace {

using test::kTestDate;

constexpr Minute kHorizon = 700;
/// Every time in a plan or command is a multiple of it.
constexpr Minute kStep = 10;

const Names& all_feeds() {
  static const Names feeds{"world", "tactical", "studio"};
  return feeds;
}

UtcTime date_of(Minute minute) {
  return std::chrono::floor<std::chrono::minutes>(kTestDate) + (minute * 1min);
}

std::string list_text(const Names& names) {
  return names.empty() ? "[]" : fmt::format("['{}']", fmt::join(names, "', '"));
}

std::string times_text(Minute from, Minute until) {
  return (from == 0 ? "" : fmt::format("from = {}\n", utc_text(date_of(from)))) +
         (until == kEndless ? "" : fmt::format("until = {}\n", utc_text(date_of(until))));
}

std::string text_of(const Plan& plan) {
  std::string text = fmt::format("name = 'cup'\n{}[sources.source]\naddress = '192.0.2.1'\n",
                                 plan.sales.empty() ? "rights = []\n" : "");
  for (int port = 5000; const std::string& feed : all_feeds())
    text +=
        fmt::format("[feeds.{}]\nsources = 'source'\ninput = 'udp://127.0.0.1:{}'\n", feed, port++);
  for (const auto& [name, site] : plan.sites) {
    for (const std::string& edge : site.edges)
      text += fmt::format("[edges.{}]\nsite = '{}'\nregion = '{}'\n", edge, name, site.region);
    if (!site.hubs.empty())
      text += fmt::format("[takers.{}]\nvia = {}\nregion = '{}'\n", name, list_text(site.hubs),
                          site.region);
  }
  text += "[groups]\n";
  for (const auto& [name, members] : plan.groups)
    text += fmt::format("{} = {}\n", name, list_text(members));
  for (const auto& [number, match] : plan.matches) {
    text += fmt::format("[matches.{}]\nfeeds = {}\n{}", match.name, list_text(match.feeds),
                        times_text(match.from, match.until));
  }
  for (const Sale& sale : plan.sales) {
    text += fmt::format("[[rights]]\nto = '{}'\n", sale.holder);
    text += sale.match != kNoMatch
                ? fmt::format("matches = '{}'\n", plan.matches.at(sale.match).name)
                : fmt::format("feeds = '{}'\n{}", sale.feed, times_text(sale.from, sale.until));
    if (plan.languages.contains(sale.holder))
      text += fmt::format("audio = '{}'\n", plan.languages.at(sale.holder));
  }
  return text;
}

/// The product's side, in virtual time.
class Set : public test::MemberSet, public ServerDesk {
 public:
  Set() {
    add("north", Role::kRelay);
    add("south", Role::kRelay);
    network.run_for(3s);
  }
  DeskAnswer ask(DeskRequest request) override {
    return MemberSet::ask(source_, std::move(request));
  }

  [[nodiscard]] const DecisionLog& log() const { return client_.log(); }

  /// Returns whether it was done.
  bool decide(const std::function<Change()>& draft) {
    try {
      return client_.decide(test::test_authority(), draft).outcome.kind == Outcome::Kind::kDone;
    } catch (const std::runtime_error&) {
      return false;
    }
  }

  bool command(RightsEditor editor, RightsOrder order) {
    order.is_forced = true;
    order.note = [](const std::string& /*lines*/) {};
    return decide([&] {
      Rights table;
      return change_of_rights(client_, "desk", editor, order, {}, table);
    });
  }

  /// Nothing if the plan has a mistake.
  [[nodiscard]] std::optional<Rights> read(const Plan& plan) const {
    try {
      Document document("no-folder/cup.toml", text_of(plan));
      return table_in(
          facts_of(table_to_sign(read_plan(document, table_in(log().facts()).value_or(Rights{})))));
    } catch (const std::runtime_error&) {
      return std::nullopt;
    }
  }

  void apply(Rights planned, const Rights& table, RightsFile& desks_file, UtcTime date) {
    planned.applied_at = kTestDate + (++plans_ * 1s);
    desks_file = RightsFile::sign(planned, test::test_authority(), planned.applied_at);
    EXPECT_TRUE(decide([&] {
      return Change{.edits = edits_for_plan(log().facts(), desks_file.read().value(), table, date)};
    }));
  }

 private:
  test::Member& source_ = add("source", Role::kSource);
  LogClient client_{*this, source_.links.credentials()};
  int plans_ = 0;
};

class RandomTournaments : public testing::TestWithParam<int> {
 protected:
  struct Desk {
    Plan plan;
    RightsFile file;
    /// Since it last applied a plan.
    std::set<Sale> withdrawn;
    bool has_missed_a_withdrawal = false;
  };

  RandomTournaments() {
    Plan plan{.sites = {{"oslo", {"north", {}, {"oslo-1"}}},
                        {"rome", {"south", {}, {"rome-1"}}},
                        {"mcr-a", {"centre", {}, {"hub-1"}}},
                        {"mcr-b", {"centre", {}, {"hub-2"}}},
                        {"tv2", {"north", {"hub-1"}}},
                        {"rai", {"south", {"hub-1", "hub-2"}}}},
              .groups = {{"fans", {"oslo", "rome"}}},
              .languages = {{"tv2", "eng"}}};
    for (int count = 0; count < 3; ++count) add_match(plan);
    for (int count = 0; count < 6; ++count) {
      Plan more = plan;
      more.sales.insert(any_sale(plan));
      if (set_.read(more)) plan = more;
    }
    const Rights table = set_.read(plan).value();
    set_.apply(table, table, desks_[0].file, date_of(now_));
    model_ = model_.under(plan, false, now_);
    desks_[0].plan = plan;
    desks_[1] = desks_[0];
  }

  void step() {
    if (random_.chance(0.3)) now_ += kStep;
    const double draw = random_.uniform();
    if (draw < 0.2) {
      grant();
    } else if (draw < 0.4) {
      withdraw();
    } else if (draw < 0.5) {
      move_end();
    } else {
      apply(desks_.at(random_.chance(0.8) ? 0 : 1));
    }
    compare();
  }

  /// For a failure's message.
  std::string story_;
  int objections_ = 0;
  int overlaid_ = 0;

 private:
  auto& any_of(auto& all) { return *std::next(all.begin(), random_.below(all.size())); }
  Minute any_time(Minute most) { return kStep * static_cast<Minute>(random_.below(most / kStep)); }

  std::string any_holder(const Plan& plan) {
    const double draw = random_.uniform();
    if (draw < 0.06) return "*";
    if (draw < 0.18) return any_of(plan.sites).second.region;
    return draw < 0.3 ? any_of(plan.groups).first : any_of(plan.sites).first;
  }

  Sale any_sale(const Plan& plan) {
    if (!plan.matches.empty() && random_.chance(0.7))
      return {any_holder(plan), any_of(plan.matches).first};
    Sale sale{any_holder(plan), kNoMatch, any_of(all_feeds())};
    if (random_.chance(0.5)) {
      sale.from = now_ + any_time(300);
      sale.until = sale.from + kStep + any_time(100);
    }
    return sale;
  }

  /// No two ever share a kick-off, so that only a renamed match can pass for one.
  Minute new_kick_off() {
    Minute from = now_ + any_time(200);
    while (!kick_offs_.insert(from).second) from += kStep;
    return from;
  }

  void add_match(Plan& plan) {
    Match match{fmt::format("match-{}", ++names_), {any_of(all_feeds())}, new_kick_off()};
    if (random_.chance(0.4)) match.feeds.insert(any_of(all_feeds()));
    if (random_.chance(0.8)) match.until = match.from + kStep + any_time(80);
    plan.matches[names_] = match;
  }

  void edit_match(Plan& plan) {
    if (plan.matches.empty()) return;
    auto& [number, match] = any_of(plan.matches);
    switch (random_.below(5)) {
      case 0:
        match.name = fmt::format("match-{}", ++names_);
        break;
      case 1: {
        const Minute from = new_kick_off();
        if (match.until != kEndless) match.until += from - match.from;
        match.from = from;
        break;
      }
      case 2:
        match.feeds.insert(any_of(all_feeds()));
        break;
      case 3:
        match.feeds = {any_of(all_feeds())};
        break;
      default:
        const int played = number;
        std::erase_if(plan.sales, [played](const Sale& sale) { return sale.match == played; });
        plan.matches.erase(played);
    }
  }

  void edit_site(Plan& plan) {
    auto& [name, site] = any_of(plan.sites);
    if (name.starts_with("mcr")) return;
    if (random_.chance(0.3)) {
      site.region = any_of(plan.sites).second.region;
    } else if (site.hubs.empty()) {
      site.edges = {fmt::format("{}-{}", name, ++names_), *site.edges.begin()};
    } else if (name == "rai" && random_.chance(0.3)) {
      std::erase_if(plan.sales, [](const Sale& sale) { return sale.holder == "rai"; });
      plan.sites.erase("rai");
    } else {
      site.hubs = {random_.chance(0.5) ? "hub-1" : "hub-2"};
    }
  }

  void rename_group(Plan& plan) {
    auto group = plan.groups.extract(plan.groups.begin());
    const std::string former = std::exchange(group.key(), fmt::format("fans-{}", ++names_));
    for (Sale sale : std::exchange(plan.sales, {})) {
      if (sale.holder == former) sale.holder = group.key();
      plan.sales.insert(sale);
    }
    plan.groups.insert(std::move(group));
  }

  void edit(Plan& plan) {
    const double draw = random_.uniform();
    if (draw < 0.25) {
      plan.sales.insert(any_sale(plan));
    } else if (draw < 0.4 && !plan.sales.empty()) {
      Sale sale = plan.sales.extract(any_of(plan.sales)).value();
      sale.holder = any_holder(plan);
      if (random_.chance(0.5)) plan.sales.insert(sale);
    } else if (draw < 0.5) {
      add_match(plan);
    } else if (draw < 0.8) {
      edit_match(plan);
    } else if (draw < 0.95) {
      edit_site(plan);
    } else {
      rename_group(plan);
    }
  }

  RightsOrder order_for(const Sale& sale) {
    RightsOrder order{sale.match == kNoMatch ? sale.feed : model_.plan.matches.at(sale.match).name,
                      {sale.holder}};
    if (sale.from != 0) order.period = {date_of(sale.from), date_of(sale.until)};
    story_ +=
        fmt::format("at {}: {} {} {}-{}", now_, order.name, sale.holder, sale.from, sale.until);
    return order;
  }

  void grant() {
    const Sale sale = any_sale(model_.plan);
    ASSERT_TRUE(set_.command(grant_rights, order_for(sale)));
    story_ += " is granted\n";
    model_.sales.insert(sale);
    for (Desk& desk : desks_) desk.withdrawn.erase(sale);
  }

  void withdraw() {
    if (model_.sales.empty()) return;
    const Sale sale = any_of(model_.sales);
    RightsOrder order = order_for(sale);
    order.keeps_matches = sale.match == kNoMatch;
    const bool is_done = set_.command(withdraw_rights, order);
    story_ += is_done ? " is withdrawn\n" : " is not withdrawn\n";
    if (!is_done) return;
    for (Desk& desk : desks_) desk.has_missed_a_withdrawal = true;
    std::erase_if(model_.sales, [&](const Sale& one) {
      if (one.holder != sale.holder || one.match != sale.match || one.feed != sale.feed)
        return false;
      for (Desk& desk : desks_) desk.withdrawn.insert(one);
      return true;
    });
  }

  void move_end() {
    if (model_.plan.matches.empty()) return;
    const auto& [number, match] = any_of(model_.plan.matches);
    const bool extends = random_.chance(0.5);
    const Minute end = extends ? model_.end_of(number) + kStep : now_;
    if (end <= match.from) return;
    const bool is_done = set_.decide([&, &name = match.name] {
      return change_of_end(set_.log().facts(), name,
                           extends ? std::optional<Duration>(kStep * 1min) : std::nullopt,
                           date_of(now_));
    });
    if (!is_done) return;
    story_ += fmt::format("at {}: {} ends at {}\n", now_, match.name, end);
    model_.ends[number] = end;
  }

  /// Whether the product can tell which match is which. The manual says when it cannot.
  [[nodiscard]] bool shows_identities(const Plan& next) const {
    return std::ranges::all_of(next.matches, [&](const auto& match) {
      const auto was = model_.plan.matches.find(match.first);
      return was == model_.plan.matches.end() || was->second.name == match.second.name ||
             (was->second.from == match.second.from && was->second.feeds == match.second.feeds);
    });
  }

  /// Whether a site gains any of what was withdrawn from it, but by a right that follows its match.
  [[nodiscard]] bool gives_back(const Sale& sale, const Tournament& later) const {
    Tournament followed = model_;
    for (auto& [number, match] : followed.plan.matches) {
      followed.ends[number] = model_.end_of(number);
      if (!later.plan.matches.contains(number)) continue;
      match.from = later.plan.matches.at(number).from;
      followed.ends[number] = later.end_of(number);
    }
    for (const std::string& site : model_.plan.sites_of(sale.holder)) {
      for (const std::string& feed : all_feeds()) {
        for (Minute at = now_; at < kHorizon; at += kStep) {
          if (later.covers(sale, feed, at) && later.has(site, feed, at) &&
              !followed.has(site, feed, at))
            return true;
        }
      }
    }
    return false;
  }

  /// Whether a site that stays loses some of what was granted to it, or gets another language.
  [[nodiscard]] bool takes_away(const Sale& sale, const Tournament& later) const {
    const bool has_left = !later.sales.contains(sale);
    for (const std::string& site : model_.plan.sites_of(sale.holder)) {
      for (const std::string& feed : later.plan.sites.contains(site) ? all_feeds() : Names{}) {
        for (Minute at = now_; at < kHorizon; at += kStep) {
          if (!later.covers(sale, feed, at)) continue;
          const bool is_reselected =
              model_.plan.feeds_of(sale).contains(feed) &&
              later.language_of(site, feed) != model_.language_of(site, feed);
          if (later.has(site, feed, at) ? is_reselected : has_left) return true;
        }
      }
    }
    return false;
  }

  void check_objections(const Overlay& overlay, const Desk& desk, const Tournament& later) {
    std::set<Sale> withdrawn = model_.withdrawn();
    for (const Sale& sale : desk.withdrawn) {
      if (!model_.sales.contains(sale) && !model_.plan.feeds_of(sale).empty())
        withdrawn.insert(sale);
    }
    const auto expect_named = [&](const Sale& sale) {
      EXPECT_THAT(overlay.undone,
                  testing::HasSubstr(sale.match != kNoMatch ? later.plan.matches.at(sale.match).name
                                                            : sale.feed))
          << sale.holder;
    };
    for (const Sale& sale : withdrawn) {
      if (gives_back(sale, later)) expect_named(sale);
    }
    for (const Sale& sale : model_.granted()) {
      if (takes_away(sale, later)) expect_named(sale);
    }
    const bool has_no_commands =
        !desk.has_missed_a_withdrawal && model_.ends.empty() && model_.sales == model_.plan.sales;
    if (has_no_commands || later.plan == model_.plan) {
      EXPECT_EQ(overlay.undone + overlay.overlaps, "");
    }
  }

  void apply(Desk& desk) {
    Plan next = random_.chance(0.7) ? model_.plan : desk.plan;
    for (auto edits = random_.below(3); edits > 0; --edits) edit(next);
    const std::optional<Rights> planned = set_.read(next);
    if (!planned || !shows_identities(next)) return;
    const Overlay overlay = lay_over(*planned, set_.log(), desk.file, date_of(now_)).value();
    check_objections(overlay, desk, model_.under(next, true, now_));
    const bool is_refused = !overlay.undone.empty() || !overlay.overlaps.empty();
    objections_ += is_refused ? 1 : 0;
    overlaid_ += overlay.kept.empty() ? 0 : 1;
    if (is_refused && random_.chance(0.5) && !HasFailure()) return;
    const bool keeps_commands = random_.chance(0.9);
    story_ +=
        fmt::format("at {}, {}:\n{}", now_, keeps_commands ? "applied" : "forced", text_of(next));
    set_.apply(*planned, keeps_commands ? overlay.table : *planned, desk.file, date_of(now_));
    model_ = model_.under(next, keeps_commands, now_);
    desk = {next, desk.file};
    // A withdrawal goes with its match or holder.
    for (Desk& other : desks_) {
      std::erase_if(other.withdrawn, [&](const Sale& sale) {
        return next.feeds_of(sale).empty() || next.sites_of(sale.holder).empty();
      });
    }
  }

  void compare() {
    const Decisions decisions({}, set_.log().facts());
    const TakersSelections selections = selections_by_taker(set_.log().facts());
    const auto expect = [&](const std::string& host, const std::string& feed, Minute at, bool has) {
      ASSERT_EQ(decisions.rights().allows(node_id(host), feed, date_of(at) + 30s), has)
          << host << " and " << feed << " at " << at;
    };
    for (const auto& [name, site] : model_.plan.sites) {
      for (const std::string& feed : all_feeds()) {
        for (Minute at = now_; at < kHorizon && !HasFailure(); at += kStep) {
          for (const std::string& edge : site.edges)
            expect(edge, feed, at, model_.edge_has(edge, feed, at));
          for (const std::string& hub : site.hubs)
            expect(taker_name(name, hub), feed, at, model_.has(name, feed, at));
        }
        for (const std::string& hub : site.hubs) {
          const auto audio = selection_of(selections, taker_name(name, hub), feed).audio;
          EXPECT_EQ(audio.empty() ? "" : audio.front(), model_.language_of(name, feed))
              << name << " and " << feed;
        }
      }
    }
  }

  static int seed() {
    const bool is_shuffled = GTEST_FLAG_GET(shuffle);
    return GetParam() + (is_shuffled ? 100 * testing::UnitTest::GetInstance()->random_seed() : 0);
  }

  Random random_{static_cast<std::uint64_t>(seed())};
  Minute now_ = kStep;
  int names_ = 0;
  std::set<Minute> kick_offs_;
  Set set_;
  Tournament model_;
  std::array<Desk, 2> desks_;
};

TEST_P(RandomTournaments, EverySiteHasWhatItBought) {
  for (int steps = 0; steps < 40 && !HasFailure(); ++steps) step();
  EXPECT_FALSE(HasFailure()) << story_;
  RecordProperty("objections", objections_);
  RecordProperty("overlaid", overlaid_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomTournaments, testing::Range(0, 40));

}  // namespace
}  // namespace lockstep::lab::rights
