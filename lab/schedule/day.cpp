#include "lab/schedule/day.h"

#include <fmt/format.h>

#include "core/control/past.h"
#include "core/control/rights_change.h"
#include "core/control/rules.h"
#include "core/control/switches.h"
#include "core/control/views.h"

namespace lockstep::lab {
namespace {

using model::kEndless;
using model::Second;

std::vector<std::string> feeds_in_some_order(Random& random) {
  std::vector<std::string> feeds{"a", "b", "c", "studio"};
  for (size_t left = feeds.size(); left > 1; --left)
    std::swap(feeds[left - 1], feeds[random.below(left)]);
  return feeds;
}

Second second_of(UtcTime date) {
  return date == Period{}.until ? kEndless
                                : static_cast<Second>((date - RandomDay::date_of(0)) / 1s);
}

model::Match modelled(const Rights::Match& match) {
  return {{match.feeds.begin(), match.feeds.end()},
          second_of(match.period.from),
          second_of(match.period.until)};
}

}  // namespace

RandomDay::RandomDay(std::uint64_t seed)
    : random_(seed),
      feeds_(feeds_in_some_order(random_)),
      first_feed_(random_.chance(0.5) ? any_feed() : ""),
      model_(feeds_, first_feed_),
      table_{.feeds = feeds_, .hosts = {{.name = kEdge, .feeds = feeds_}}} {
  for (const std::string& feed : feeds_) {
    if (feed != first_feed_ && !random_.chance(feed == "studio" ? 0.8 : 0.2)) continue;
    note("grant " + feed);
    table_.grant(feed, kEdge, {});
    model_.grant(feed, -kEndless, kEndless);
  }
  while (next_kick_off_ < kLength - 60) add_match();
  store_table();
  const double busy = random_.between(0.02, 0.4);
  for (; now_ < kLength; ++now_) {
    if (now_ > model::kNotice && random_.chance(busy)) give_order();
    model_.tick();
  }
}

Second RandomDay::between(Second least, Second most) {
  return least + static_cast<Second>(random_.below(most - least + 1));
}

std::string RandomDay::any_feed() { return feeds_[random_.below(feeds_.size())]; }

void RandomDay::note(const std::string& order) { diary_ += fmt::format("{}: {}\n", now_, order); }

void RandomDay::add_match() {
  const Second from = std::max(next_kick_off_, now_);
  const Second until = from + between(8, 40);
  std::set<std::string> feeds{std::string(1, static_cast<char>('a' + random_.below(3)))};
  if (random_.chance(0.3)) feeds.insert(any_feed());
  const Rights::Match& match = table_.matches.emplace_back(
      Rights::Match{fmt::format("m{:02}", ++matches_made_),
                    {feeds.begin(), feeds.end()},
                    {date_of(from), date_of(random_.chance(0.25) ? kEndless : until)}});
  model_.plan(match.name, modelled(match));
  const bool is_bought = random_.chance(0.65);
  if (is_bought) {
    table_.match_grants.push_back({match.name, {kEdge}});
    model_.buy(match.name);
  }
  note(fmt::format("plan {} on {} from {} until {}{}", match.name, fmt::join(feeds, ","), from,
                   modelled(match).until, is_bought ? ", bought" : ""));
  const std::array next{until, until, between(from, until), until + between(1, 40)};
  next_kick_off_ = next.at(random_.below(next.size()));
}

void RandomDay::move_match(Rights::Match& match) {
  const Period before = match.period;
  if (match.period.from > date_of(now_)) match.period.from = date_of(now_ + between(0, 30));
  match.period.until = std::max(match.period.from, date_of(now_ - 10)) + (between(1, 40) * 1s);
  if (match.period == before) return;
  note(fmt::format("move {} to {} until {}", match.name, modelled(match).from,
                   modelled(match).until));
  model_.plan(match.name, modelled(match));
  withdrawals_.push_back(now_);
}

void RandomDay::tidy() {
  for (const Rights::Match& match : matches_in_force(facts_)) {
    if (match.period.until > date_of(now_) || random_.chance(0.3)) continue;
    note("drop " + match.name);
    model_.drop(match.name);
    table_.withdraw_match(match.name, kEdge);
    std::erase_if(table_.matches, [&](const auto& one) { return one.name == match.name; });
    // Its last frames may still be on their way.
    if (match.period.until > date_of(now_ - 3)) withdrawals_.push_back(now_);
  }
}

void RandomDay::grant_feed() {
  const std::string feed = any_feed();
  const Second from = random_.chance(0.4) ? -1000 : now_ + between(-10, 30);
  const Second until = random_.chance(0.4) ? kEndless : std::max(from, now_) + between(1, 40);
  note(fmt::format("grant {} from {} until {}", feed, from, until));
  table_.grant(feed, kEdge, {date_of(from), date_of(until)});
  model_.grant(feed, from, until);
}

// If a match would have ended within one change's notice, and is then extended, the manual does not
// say from which of several changes the notice runs.
bool RandomDay::is_left_open(const std::string& match, Second extension) const {
  const Second end = second_of(Decisions({}, facts_).table()->find_match(match)->period.until);
  return end <= now_ ? end + extension <= now_ + model::kNotice
                     : end <= second_of(views_.rbegin()->first) + model::kNotice;
}

void RandomDay::give_order() {
  if (table_.matches.empty() || random_.chance(0.04)) {
    add_match();
    return store_table();
  }
  // Most orders are about a match of about this time.
  const std::uint64_t whim = random_.next();
  Rights::Match& match = *std::ranges::min_element(table_.matches, {}, [&](const auto& one) {
    return std::chrono::abs(one.period.from - date_of(now_ - 15)) +
           std::chrono::seconds(mix(stable_hash(one.name) + whim) % 60);
  });
  const std::string name = match.name;
  const std::string feed = any_feed();
  const UtcTime date = date_of(now_);
  const Second length = between(2, 20);
  const bool is_by_source = random_.chance(0.5);
  const auto move_end = [&](std::optional<Duration> more) {
    Change change = change_of_end(facts_, name, more, date);
    if (!is_by_source) {
      keep_past(facts_, change.edits, date);
      model_.note_expected();
    }
    return change;
  };
  switch (random_.below(12)) {
    case 0:
    case 1:
    case 2:
      note(fmt::format("switch to {} at {}", feed, now_ + length));
      return store(
          [&] { return change_of_switch(facts_, {feed, {kEdge}, date_of(now_ + length)}, date); },
          [&] { return model_.book_switch(feed, now_ + length); });
    case 3:
      note("cancel the switches to " + feed);
      return store(
          [&] { return change_of_switch(facts_, {feed, {kEdge}, {}, /*cancels=*/true}, date); },
          [&] { return model_.cancel_switches(feed); });
    case 4:
      if (is_left_open(name, length)) return;
      note(fmt::format("extend {} by {}", name, length));
      return store([&] { return move_end(length * 1s); },
                   [&] { return model_.extend(name, length); });
    case 5:
      note("end " + name);
      return store([&] { return move_end({}); }, [&] { return model_.end(name); });
    case 6:
      note("buy " + name);
      model_.buy(name);
      table_.match_grants.push_back({name, {kEdge}});
      break;
    case 7:
      grant_feed();
      break;
    case 8:
      withdrawals_.push_back(now_);
      if (feed == first_feed_ || random_.chance(0.5)) {
        note("withdraw " + name);
        model_.withdraw_match(name);
        table_.withdraw_match(name, kEdge);
        break;
      }
      model_.withdraw_feed(feed);
      note(edit_by_present_times(facts_, table_, [&](Rights& rights) {
        rights.withdraw(feed, kEdge);
        return "withdraw " + feed;
      }));
      break;
    case 9:
      move_match(match);
      break;
    default:
      tidy();
  }
  store_table();
}

void RandomDay::store_table() {
  const UtcTime date = date_of(now_);
  std::vector<Edit> edits = edits_for_table(facts_, facts_of(table_), {next_serial(facts_, date)});
  keep_past(facts_, edits, date);
  facts_.apply(edits);
  tell_edge();
}

void RandomDay::store(const std::function<Change()>& draft,
                      const std::function<bool()>& tell_model) {
  bool is_taken = true;
  try {
    facts_.apply(draft().edits);
    tell_edge();
  } catch (const RefusedChange& refusal) {
    is_taken = false;
    note(std::string("  refused: ") + refusal.what());
  }
  if (is_taken == tell_model()) return;
  note("  the model disagrees");
  ++disputed_;
}

void RandomDay::tell_edge() {
  const Views views(facts_);
  FactMap view;
  for (const Digest& name : views.outline_for(kEdge).pieces())
    view.apply(unpack<std::vector<Edit>>(views.piece(name)).value());
  views_[date_of(now_)] = Decisions({}, std::move(view));
}

}  // namespace lockstep::lab
