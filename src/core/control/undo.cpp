// Takes back what was done with a stolen key, and nothing that anyone else has stated since.

#include <fmt/format.h>

#include <algorithm>

#include "core/base/turn.h"
#include "core/control/hubs.h"
#include "core/control/overlay.h"
#include "core/control/rules.h"

namespace lockstep {
namespace {

bool is_of_host(std::string_view key, std::string_view what) {
  return key.starts_with(fact::kForHost) && fact::word(key, 2) == what;
}

/// Serial numbers and levels only rise, the past and the note of a plan stay, and a host itself
/// drops a revoked operator's part.
bool is_kept(std::string_view key) {
  return key == fact::kPlan || key == fact::kStamp || fact::word(key, 0) == "seen" ||
         key.starts_with(fact::kPlanned) || key == fact::kSalt || key == fact::kWireLevel ||
         is_of_host(key, "past") || is_of_host(key, "operators-part");
}

/// One fact has all of a holder's grants, or all of an edge's switches. Each of those is an item,
/// which is undone or kept by itself. Any other fact is one item.
using Items = std::map<std::string, Bytes>;

std::string name_of(const auto& item) { return std::string(text_of(pack(item))); }

Items items_of(const Edit& fact) {
  Items items;
  if (!fact.value) return items;
  if (fact.key.starts_with(fact::kGrants)) {
    const auto add = [&](const GrantsFact& one) { items[name_of(one)] = pack(one); };
    const GrantsFact all = unpack<GrantsFact>(*fact.value).value_or(GrantsFact{});
    for (const GrantsFact::Feed& feed : all.feeds) add({.feeds = {feed}});
    for (const std::string& match : all.matches) add({.matches = {match}});
  } else if (is_of_host(fact.key, "switches")) {
    for (const Turn& turn : unpack<std::vector<Turn>>(*fact.value).value_or(std::vector<Turn>{}))
      items[name_of(turn.at)] = pack(turn);
  } else {
    items[{}] = *fact.value;
  }
  return items;
}

Edit fact_of(const std::string& key, const Items& items) {
  if (items.empty()) return {key};
  if (key.starts_with(fact::kGrants)) {
    GrantsFact all;
    for (const Bytes& item : std::views::values(items)) {
      const GrantsFact one = unpack<GrantsFact>(item).value();
      std::ranges::copy(one.feeds, std::back_inserter(all.feeds));
      std::ranges::copy(one.matches, std::back_inserter(all.matches));
    }
    std::ranges::sort(all.feeds);
    std::ranges::sort(all.matches);
    return {key, pack(all)};
  }
  if (!is_of_host(key, "switches")) return {key, items.begin()->second};
  std::vector<Turn> turns;
  for (const Bytes& item : std::views::values(items)) turns.push_back(unpack<Turn>(item).value());
  std::ranges::sort(turns, {}, &Turn::at);
  return {key, pack(turns)};
}

Items items_in(const FactMap& facts, const std::string& key) {
  return facts.contains(key) ? items_of({key, *facts.under(key).front().second}) : Items{};
}

std::vector<std::string> changed_between(const Items& before, const Items& after) {
  Items changed;
  std::ranges::set_symmetric_difference(before, after, std::inserter(changed, changed.end()));
  const auto names = std::views::keys(changed);
  return {names.begin(), names.end()};
}

/// What each item was before the author first changed it, until another author states it.
class Undoing {
 public:
  void note_authors(const std::string& key, const Items& before, const Items& after) {
    for (const std::string& item : changed_between(before, after)) {
      earlier_[key].try_emplace(
          item, before.contains(item) ? std::optional(before.at(item)) : std::nullopt);
    }
  }

  void keep_changed(const std::string& key, const Items& before, const Items& after) {
    if (!earlier_.contains(key)) return;
    for (const std::string& item : changed_between(before, after)) earlier_[key].erase(item);
  }

  void keep_stated(const Edit& stated) {
    keep_changed(stated.key, {}, items_of(stated));
    if (stated.key.starts_with(fact::kSite)) {
      // A site is stated with all its hosts, and each of them is at no other.
      keep_under(fact::kSite, [&](const std::string& key, const Earlier& /*was*/) {
        const std::string_view edge = fact::word(key, 3);
        return fact::word(key, 2) == fact::word(stated.key, 2) ||
               (!edge.empty() && edge == fact::word(stated.key, 3));
      });
    } else if (stated.key.starts_with(fact::kClock)) {
      // So is a region, with all its trusted clocks.
      keep_under(fact::kClock, [&](const std::string& /*key*/, const Earlier& was) {
        return was == Earlier{{"", stated.value}};
      });
    }
  }

  /// Even one that changes nothing. That for all feeds replaces each feed's own.
  void keep_control(std::string_view given) {
    const std::string_view feed = fact::word(given, 1);
    keep_under(fact::kControl, [&](const std::string& key, const Earlier& /*was*/) {
      return (feed == kEvery || feed == fact::word(key, 1)) &&
             fact::word(key, 2) == fact::word(given, 2) &&
             fact::word(key, 3) == fact::word(given, 3);
    });
  }

  /// A plan states all of `table` but the grants and withdrawals that lie over it.
  void keep_table(const FactMap& table, const FactMap& plan) {
    keep_under(fact::kTable, [&](const std::string& key, Earlier& was) {
      if (!key.starts_with(fact::kGrants)) return true;
      const auto overlay = changed_between(items_in(plan, key), items_in(table, key));
      std::erase_if(
          was, [&](const auto& item) { return !std::ranges::binary_search(overlay, item.first); });
      return was.empty();
    });
  }

  /// But for the author, the table would be `without` and not `table`.
  void restate_table(const FactMap& table, const FactMap& without) {
    keep_table(table, table);
    for (const Edit& edit : table.edits_towards(without, fact::kTable))
      note_authors(edit.key, items_of(edit), items_in(table, edit.key));
  }

  [[nodiscard]] FactMap applied_to(FactMap facts) const {
    for (const auto& [key, earlier] : earlier_) {
      if (earlier.empty() || is_kept(key)) continue;
      Items items = items_in(facts, key);
      for (const auto& [item, value] : earlier) {
        items.erase(item);
        if (value) items[item] = *value;
      }
      facts.apply(std::array{fact_of(key, items)});
    }
    return facts;
  }

 private:
  using Earlier = std::map<std::string, std::optional<Bytes>>;

  void keep_under(std::string_view prefix, const auto& is_stated) {
    for (auto one = earlier_.lower_bound(prefix);
         one != earlier_.end() && one->first.starts_with(prefix);)
      one = is_stated(one->first, one->second) ? earlier_.erase(one) : std::next(one);
  }

  std::map<std::string, Earlier, std::less<>> earlier_;
};

RightsFile file_in(const Change& change) {
  return unpack<FiledDocument>(change.document).value_or(FiledDocument{}).file;
}

bool is_by(const std::string& author, const SignedEntry& entry) {
  const RightsFile file = file_in(unpack<Change>(entry.change).value_or(Change{}));
  const std::optional<Certificate>& signer = file.empty() ? entry.author : file.signer();
  // Handing over someone else's old file is the author's doing too.
  return (signer && signer->name == author) || (is_operator(author) && entry.signed_by() == author);
}

/// The last plan, and the last that is not to be undone.
struct LastPlans {
  FactMap any;
  FactMap kept;
};

/// What an `apply` would have put into force but for the work that is being undone. Nothing if it
/// laid nothing over its plan, as with --force.
std::optional<FactMap> applied_without(const Undoing& undoing, const LastPlans& last,
                                       const FactMap& before, const FactMap& after) {
  const std::optional<FactMap> noted = noted_plan_in(after);
  const FactMap undone = undoing.applied_to(before);
  if (!noted || !table_in(before) || !table_in(undone)) return std::nullopt;
  FactMap planned = after;
  planned.apply(after.edits_towards(*noted, fact::kGrants));
  const std::optional<Rights> plan = table_in(planned);
  if (!plan ||
      !after.edits_towards(table_under_next_plan(before, last.any, *plan), fact::kGrants).empty())
    return std::nullopt;
  return table_under_next_plan(undone, last.kept, *plan);
}

void note_entry(Undoing& undoing, const std::string& author, const SignedEntry& entry,
                const FactMap& before, const FactMap& after, const LastPlans& last) {
  const Change change = unpack<Change>(entry.change).value_or(Change{});
  const bool is_authors = is_by(author, entry);
  const bool is_plan = std::ranges::count(change.edits, fact::kPlan, &Edit::key) > 0;
  const bool is_forced = std::ranges::count(change.stated, kDropsOverlay, &Edit::key) > 0;
  const std::optional<FactMap> without = is_plan && !is_authors && !is_forced
                                             ? applied_without(undoing, last, before, after)
                                             : std::nullopt;
  for (const Edit& edit : before.edits_towards(after)) {
    if (is_authors) {
      undoing.note_authors(edit.key, items_in(before, edit.key), items_of(edit));
    } else {
      undoing.keep_changed(edit.key, items_in(before, edit.key), items_of(edit));
    }
  }
  if (is_authors) return;
  for (const Edit& stated : change.stated) undoing.keep_stated(stated);
  for (const Edit& edit : change.edits) {
    if (edit.key.starts_with(fact::kControl)) undoing.keep_control(edit.key);
  }
  if (!file_in(change).empty()) {
    undoing.keep_table(after, after);
  } else if (without) {
    undoing.restate_table(after, *without);
  } else if (is_plan) {
    undoing.keep_table(after, noted_plan_in(after).value_or(after));
  }
}

}  // namespace

Change change_to_undo(const DecisionLog& log, const Credentials& ours, const std::string& author,
                      std::uint64_t since, UtcTime date) {
  if (since > log.position().index + 1 && log.position().generation == 0)
    throw RefusedChange(fmt::format("nothing was undone, since the log has no entry {}", since));
  // Each generation counts from 1, so any other number may be of one that is gone.
  if (log.position().generation > 0 &&
      (since < 2 || since > log.position().index || !is_by(author, log.entries().at(since - 1)))) {
    throw RefusedChange(fmt::format(
        "nothing was undone, since the log has been renewed, and its entry {0} is not by {1}. Name "
        "the first by {1} that `lockstep history` lists. What was changed before the renewal must "
        "be undone by hand: check `lockstep controls`, or run `lockstep apply --force`",
        since, author));
  }
  DecisionLog replayed(ours, rules_of_decisions());
  Undoing undoing;
  LastPlans last;
  const std::string plan_key(fact::kPlan);
  for (const SignedEntry& entry : log.entries()) {
    const bool counts = entry.position().index >= since;
    const FactMap before = counts ? replayed.facts() : FactMap{};
    replayed.merge({&entry, 1});
    if (counts) note_entry(undoing, author, entry, before, replayed.facts(), last);
    if (replayed.facts().edit_to_keep(plan_key) == last.any.edit_to_keep(plan_key)) continue;
    last.any = noted_plan_in(replayed.facts()).value_or(replayed.facts());
    if (!counts || !is_by(author, entry)) last.kept = last.any;
  }
  FactMap wanted = undoing.applied_to(log.facts());
  if (const std::optional<Rights> table = table_in(wanted); table && has_hubs_groups(*table))
    wanted.apply(wanted.edits_towards(facts_of(*table), fact::kTable));
  Change change{.summary = fmt::format("what {} changed from entry {} on is undone", author, since),
                .edits = log.facts().edits_towards(wanted)};
  if (!log.facts().edits_towards(wanted, fact::kTable).empty()) {
    const TableStamp stamp{next_serial(wanted, date), "the undoing of " + author};
    std::ranges::move(edits_for_table(wanted, wanted, stamp), std::back_inserter(change.edits));
  }
  return change;
}

}  // namespace lockstep
