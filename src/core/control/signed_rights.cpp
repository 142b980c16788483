#include "core/control/signed_rights.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <ranges>

#include "core/base/codec.h"
#include "core/base/random.h"
#include "core/control/denials.h"

namespace lockstep {
namespace {

/// Room for 1,000 hosts, and about 10,000 pairs of a holder and a feed.
constexpr size_t kMostPages = 180;
constexpr size_t kMostCommands = 100;
/// A command signs two tables.
constexpr size_t kMostReplaced = 2 * kMostCommands;
/// Six to ten pages.
constexpr size_t kMostRemovals = 250;
const std::vector kAllFeeds{std::string(kEvery)};

/// A record's argument. Its subject is the page's number.
struct Page {
  std::uint16_t number = 0;
  std::uint16_t count = 0;
  std::string text;

  static auto fields(auto& self) { return std::tie(self.number, self.count, self.text); }
};

/// What many hosts have in common. It is stored once, since every node is sent the table.
struct HostKind {
  Role role = Role::kEdge;
  std::string region;
  std::vector<std::string> feeds;
  Duration lag{};

  bool operator==(const HostKind&) const = default;
  static auto fields(auto& self) { return std::tie(self.role, self.region, self.feeds, self.lag); }
};

struct StoredHost {
  std::string name;
  /// Empty if it is the host's own name.
  std::string site;
  std::uint16_t kind = 0;

  static auto fields(auto& self) { return std::tie(self.name, self.site, self.kind); }
};

/// Statements that follow each other, and have stood since one table.
struct Run {
  UtcTime stated_at{};
  std::uint32_t count = 0;

  static auto fields(auto& self) { return std::tie(self.stated_at, self.count); }
};

using Dates = std::map<Statement, UtcTime>;

Dates dates_of(const SignedRights& table) {
  Dates dates;
  for (size_t index = 0; Statement & statement : statements_of(table.rights)) {
    dates[std::move(statement)] = table.stated_at[index++];
  }
  return dates;
}

/// For what only a merge has worded. Any table that holds none of it would seem to have taken it
/// out if it bore that table's date, so it gets that of the first table that is signed with it.
constexpr UtcTime kUnsigned = UtcTime::max();

/// What `earlier` lacks is stated by `table` itself.
void date_statements(SignedRights& table, const Dates& earlier) {
  table.stated_at.clear();
  for (const Statement& statement : statements_of(table.rights)) {
    const auto found = earlier.find(statement);
    table.stated_at.push_back(found != earlier.end() ? found->second : table.version);
  }
}

/// Of the statements that some table has signed.
Dates signed_dates(const SignedRights& table) {
  Dates dates = dates_of(table);
  std::erase_if(dates, [](const auto& dated) { return dated.second == kUnsigned; });
  return dates;
}

/// To lengthen a right withdraws nothing.
bool is_within_one_of(const Statement& statement, const Dates& others) {
  const Period& period = statement.period;
  for (auto other =
           others.lower_bound({statement.kind, statement.group, statement.member, {{}, {}}});
       other != others.end() && other->first.kind == statement.kind &&
       other->first.group == statement.group && other->first.member == statement.member;
       ++other) {
    const Period& wider = other->first.period;
    if (wider.from <= period.from && period.until <= wider.until) return true;
  }
  return false;
}

/// Returns whether it left any out.
template <class T>
bool keep_latest(std::vector<T>& list, size_t most) {
  std::ranges::sort(list);
  list.erase(std::ranges::unique(list).begin(), list.end());
  if (list.size() <= most) return false;
  list.erase(list.begin(), list.end() - static_cast<std::ptrdiff_t>(most));
  return true;
}

void bound_lists(SignedRights& table) {
  if (keep_latest(table.removals, kMostRemovals)) {
    table.removals.front() = Removal::of_anything(table.removals.front().version);
  }
  keep_latest(table.unconfirmed, kMostCommands);
  keep_latest(table.commanded, kMostCommands);
}

SignedRights before_any_table() { return {.rights = Rights::open_to_all(), .stated_at = {{}}}; }

/// A table that names no predecessor, and replaces all that were signed before it.
SignedRights standing_alone(Rights rights, UtcTime version) {
  SignedRights table{version, std::move(rights), {.covers_before = version}};
  date_statements(table, dates_of(before_any_table()));
  return table;
}

// Tables are stored as they were signed, so fields may only be added at the end.
Bytes encode_table(const SignedRights& whole) {
  const Rights& table = whole.rights;
  std::vector<HostKind> kinds;
  std::vector<StoredHost> hosts;
  for (const Rights::Host& host : table.hosts) {
    const HostKind kind{host.role, host.region, host.feeds == table.feeds ? kAllFeeds : host.feeds,
                        host.lag};
    const auto index = std::ranges::find(kinds, kind) - kinds.begin();
    if (index == std::ssize(kinds)) kinds.push_back(kind);
    hosts.push_back(
        {host.name, host.site == host.name ? "" : host.site, static_cast<std::uint16_t>(index)});
  }
  std::vector<Run> runs;
  for (const UtcTime date : whole.stated_at) {
    if (runs.empty() || runs.back().stated_at != date) runs.push_back({date});
    ++runs.back().count;
  }
  return encode(table.sites, table.grants, table.trusted_clocks, table.is_complete,
                whole.lineage.replaces, table.feeds, kinds, hosts, table.applied_at, table.matches,
                table.planned_at, whole.lineage.covers_before, runs, whole.removals,
                whole.unconfirmed, whole.owner_applied_at, whole.commanded, table.server_keys);
}

std::optional<SignedRights> decode_table(ByteView bytes, UtcTime version) {
  Reader reader(bytes);
  SignedRights whole{version};
  Rights& table = whole.rights;
  reader.get(table.sites);
  reader.get(table.grants);
  reader.get(table.trusted_clocks);
  reader.get(table.is_complete);
  if (reader.ok() && reader.rest().empty()) {
    whole = standing_alone(std::move(table), version);
    whole.is_of_first_release = true;
    return whole;
  }
  reader.get(whole.lineage.replaces);
  reader.get(table.feeds);
  const auto kinds = reader.take<std::vector<HostKind>>();
  for (const StoredHost& host : reader.take<std::vector<StoredHost>>()) {
    if (host.kind >= kinds.size()) return std::nullopt;
    const HostKind& kind = kinds[host.kind];
    table.hosts.push_back({host.name, kind.role, kind.region,
                           host.site.empty() && kind.role == Role::kEdge ? host.name : host.site,
                           kind.feeds == kAllFeeds ? table.feeds : kind.feeds, kind.lag});
  }
  reader.get(table.applied_at);
  reader.get(table.matches);
  reader.get(table.planned_at);
  reader.get(whole.lineage.covers_before);
  const size_t statements = statements_of(table).size();
  for (const Run& run : reader.take<std::vector<Run>>()) {
    if (run.count > statements - whole.stated_at.size()) return std::nullopt;
    whole.stated_at.insert(whole.stated_at.end(), run.count, run.stated_at);
  }
  reader.get(whole.removals);
  reader.get(whole.unconfirmed);
  reader.get(whole.owner_applied_at);
  reader.get(whole.commanded);
  if (!reader.rest().empty()) reader.get(table.server_keys);
  // No table replaces a later one, so the latest always stands.
  const std::vector<UtcTime>& replaces = whole.lineage.replaces;
  const bool is_sound = reader.ok() && whole.stated_at.size() == statements &&
                        whole.lineage.covers_before <= version &&
                        std::ranges::is_sorted(replaces) &&
                        (replaces.empty() || replaces.back() < version);
  return is_sound ? std::optional(std::move(whole)) : std::nullopt;
}

std::vector<ControlRecord> pages_of(const SignedRights& table, const Signer& signer) {
  const size_t room = page_room(signer) - (3 * sizeof(std::uint16_t));
  const std::string whole(text_of(encode_table(table)));
  const size_t count = (whole.size() + room - 1) / room;
  if (count > kMostPages) {
    throw std::runtime_error(fmt::format("the rights take {} KB, and may take at most {} KB",
                                         whole.size() / 1000, kMostPages * room / 1000));
  }
  std::vector<ControlRecord> records;
  for (size_t number = 0; number < count; ++number) {
    const Page page{static_cast<std::uint16_t>(number), static_cast<std::uint16_t>(count),
                    whole.substr(number * room, room)};
    records.push_back({.kind = RecordKind::kRights,
                       .subject = std::to_string(number),
                       .version = table.version,
                       .argument = std::string(text_of(encode(page)))});
    records.back().sign_as(signer);
  }
  return records;
}

Rights with_dates_that_travel(Rights table) {
  for (Rights::Grant& held : table.grants) {
    held.period = {std::clamp(held.period.from, Period{}.from, Period{}.until),
                   std::clamp(held.period.until, Period{}.from, Period{}.until)};
  }
  return table;
}

/// The lineage of a table that is made from all of `tables`.
Lineage lineage_after(std::span<const SignedRights> tables) {
  Lineage lineage;
  for (const SignedRights& table : tables) {
    lineage.covers_before = std::max(lineage.covers_before, table.lineage.covers_before);
    std::ranges::copy(table.lineage.replaces, std::back_inserter(lineage.replaces));
    lineage.replaces.push_back(table.version);
  }
  if (keep_latest(lineage.replaces, kMostReplaced)) {
    lineage.covers_before = std::max(lineage.covers_before, lineage.replaces.front());
  }
  return lineage;
}

/// How what one table says stands up to a table that has crossed with it.
enum class Weight : std::uint8_t { kFailed, kPlanned, kCommanded };

Weight weight_of(UtcTime version, const SignedRights& all) {
  if (std::ranges::binary_search(all.unconfirmed, version)) return Weight::kFailed;
  return std::ranges::binary_search(all.commanded, version) ? Weight::kCommanded : Weight::kPlanned;
}

/// The statements that no table has taken out. `held` is by table, and `merged` has their lists.
Dates surviving(std::span<const SignedRights> tables, std::span<const Dates> held,
                const SignedRights& merged) {
  const auto is_overruled = [&](const SignedRights& holder, const Statement& statement,
                                UtcTime stated_at, const SignedRights& remover) {
    const Weight weight = weight_of(stated_at, merged);
    return std::ranges::any_of(remover.removals, [&](const Removal& removal) {
      if (holder.is_or_covers(removal.version)) return false;
      if (weight == Weight::kFailed)
        return removal.is_undone_by(statement, holder.rights, remover.rights);
      return removal.names(statement, holder.rights) &&
             (weight == Weight::kPlanned || weight_of(removal.version, merged) != Weight::kFailed);
    });
  };
  const auto was_taken_out = [&](const SignedRights& holder, const Statement& statement,
                                 UtcTime stated_at) {
    return std::ranges::any_of(std::views::iota(size_t{0}, tables.size()), [&](size_t index) {
      const SignedRights& other = tables[index];
      return !held[index].contains(statement) &&
             (other.is_or_covers(stated_at) || is_overruled(holder, statement, stated_at, other));
    });
  };
  // A right that was withdrawn and given again stands only since then, whoever has missed both.
  const auto strength = [&](const Statement& statement, size_t index) {
    const UtcTime at = held[index].at(statement);
    const bool stands = std::ranges::none_of(tables, [&](const SignedRights& other) {
      return is_overruled(tables[index], statement, at, other);
    });
    return std::tuple(stands, weight_of(at, merged), at);
  };
  std::map<Statement, size_t> holders;
  for (size_t index = 0; index < tables.size(); ++index) {
    for (const auto& [statement, stated_at] : held[index]) {
      if (was_taken_out(tables[index], statement, stated_at)) continue;
      size_t& best = holders.try_emplace(statement, index).first->second;
      if (held[best].at(statement) != stated_at &&
          strength(statement, index) > strength(statement, best)) {
        best = index;
      }
    }
  }
  Dates kept;
  for (const auto& [statement, index] : holders) kept[statement] = held[index].at(statement);
  return kept;
}

/// Cuts out of the grants in `kept` what a crossing withdrawal denies. `held` is by table, and
/// `merged` has all else.
Dates without_denied(Dates kept, std::span<const SignedRights> tables, std::span<const Dates> held,
                     const SignedRights& merged) {
  const auto is_common = [&](const Statement& statement) {
    return std::ranges::all_of(held, [&](const Dates& dates) { return dates.contains(statement); });
  };
  std::set<std::string> grown_sites;
  for (const Statement& statement : std::views::keys(kept)) {
    if (statement.kind == Statement::Kind::kHostOfSite && !is_common(statement))
      grown_sites.insert(statement.group);
  }
  const Denials denials(tables, merged);
  Dates reworded;
  std::erase_if(kept, [&](const Dates::value_type& dated) {
    const auto& [statement, stated_at] = dated;
    if (statement.kind != Statement::Kind::kGrant ||
        (is_common(statement) &&
         !grown_sites.contains(std::string(plain_name(statement.member))))) {
      return false;
    }
    const std::vector<Statement> rest =
        denials.rest_of(statement, weight_of(stated_at, merged) == Weight::kCommanded);
    if (rest == std::vector{statement}) return false;
    for (const Statement& part : rest) reworded[part] = kUnsigned;
    return true;
  });
  kept.merge(reworded);
  return kept;
}

/// `tables` has the latest first.
SignedRights merge(std::span<const SignedRights> tables) {
  // What only a plan says comes from the latest plan.
  SignedRights merged = std::ranges::max(tables, {}, [](const SignedRights& table) {
    return std::max(table.rights.planned_at, table.rights.applied_at);
  });
  merged.version = tables.front().version;
  merged.lineage = lineage_after(tables);
  merged.lineage.replaces.pop_back();
  merged.rights.sites.clear();
  merged.rights.grants.clear();
  merged.rights.trusted_clocks.clear();

  for (const SignedRights& table : tables) {
    merged.rights.applied_at = std::max(merged.rights.applied_at, table.rights.applied_at);
    merged.owner_applied_at = std::max(merged.owner_applied_at, table.owner_applied_at);
    std::ranges::copy(table.removals, std::back_inserter(merged.removals));
    std::ranges::copy(table.unconfirmed, std::back_inserter(merged.unconfirmed));
    std::ranges::copy(table.commanded, std::back_inserter(merged.commanded));
  }
  bound_lists(merged);

  std::vector<Dates> held;
  std::ranges::transform(tables, std::back_inserter(held), dates_of);
  Dates kept = surviving(tables, held, merged);
  const auto add_all = [&](bool grants) {
    for (const Statement& statement : std::views::keys(kept)) {
      if ((statement.kind == Statement::Kind::kGrant) == grants) add(merged.rights, statement);
    }
  };
  add_all(false);
  kept = without_denied(std::move(kept), tables, held, merged);
  add_all(true);
  merged.rights.tidy_grants();
  date_statements(merged, kept);
  return merged;
}

SignedRights as_failed(std::span<const ControlRecord> previous,
                       std::span<const ControlRecord> pages) {
  SignedRights table = SignedRights::together(pages).value();
  // What it has only repeated stands since it did before.
  Dates dates = signed_dates(SignedRights::together(previous).value_or(before_any_table()));
  dates.merge(dates_of(table));
  date_statements(table, dates);
  std::erase(table.commanded, table.version);
  table.unconfirmed.push_back(table.version);
  bound_lists(table);
  return table;
}

}  // namespace

std::vector<SignedRights> SignedRights::standing(std::span<const ControlRecord> records) {
  std::map<UtcTime, std::map<std::uint16_t, Page>, std::greater<>> pages_by_version;
  UtcTime overruling{};
  for (const ControlRecord& record : records) {
    if (record.kind == RecordKind::kOverruling) {
      overruling = std::max(overruling, record.version);
    } else if (const std::optional<Page> page = decode<Page>(bytes_of(record.argument))) {
      pages_by_version[record.version][page->number] = *page;
    }
  }
  std::vector<SignedRights> tables;
  for (const auto& [version, pages] : pages_by_version) {
    const auto replaces_it = [at = version](const SignedRights& later) {
      return later.lineage.covers(at);
    };
    if (version < overruling || pages.size() != pages.begin()->second.count ||
        std::ranges::any_of(tables, replaces_it)) {
      continue;
    }
    std::string whole;
    for (const auto& [number, page] : pages) whole += page.text;
    // A table that cannot be read allows nothing.
    SignedRights& table = tables.emplace_back(
        decode_table(bytes_of(whole), version).value_or(standing_alone({}, version)));
    if (table.is_or_covers(overruling)) {
      table.lineage.covers_before = std::max(table.lineage.covers_before, overruling);
    }
  }
  return tables;
}

std::optional<SignedRights> SignedRights::together(std::span<const ControlRecord> records) {
  std::vector<SignedRights> tables = standing(records);
  if (tables.empty()) return std::nullopt;
  return tables.size() == 1 ? std::move(tables.front()) : merge(tables);
}

std::vector<ControlRecord> sign_as_trial(std::span<const ControlRecord> previous,
                                         std::span<const ControlRecord> pages,
                                         const Signer& signer) {
  return pages_of(as_failed(previous, pages), signer);
}

std::vector<ControlRecord> sign_as_confirmed(std::span<const ControlRecord> held,
                                             std::span<const ControlRecord> meant, UtcTime trial,
                                             const Signer& signer) {
  std::vector<ControlRecord> all(held.begin(), held.end());
  all.insert(all.end(), meant.begin(), meant.end());
  SignedRights table = SignedRights::together(all).value();
  Dates dates = signed_dates(table);
  for (const auto& [statement, stated_at] : dates_of(SignedRights::together(meant).value())) {
    if (stated_at == table.version) dates.erase(statement);
  }
  date_statements(table, dates);
  // `meant` has them too, and the list is bounded.
  std::erase_if(table.removals, [&](const Removal& removal) {
    return removal.version == trial && removal != Removal::of_anything(trial);
  });
  return pages_of(table, signer);
}

std::vector<ControlRecord> sign_as_unconfirmed(std::span<const ControlRecord> previous,
                                               std::span<const ControlRecord> pages,
                                               const Signer& signer) {
  SignedRights table = as_failed(previous, pages);
  table.lineage = lineage_after({&table, 1});
  table.version += 1ns;
  return pages_of(table, signer);
}

bool has_taken_effect(std::span<const ControlRecord> pages, const Rights::Named& named,
                      const Rights& in_force) {
  const SignedRights table = SignedRights::together(pages).value();
  std::vector<Statement> standing = statements_of(in_force);
  std::ranges::sort(standing);
  const auto holds = [&](const Dates::value_type& dated) {
    return dated.second != table.version || std::ranges::binary_search(standing, dated.first);
  };
  return std::ranges::all_of(dates_of(table), holds) &&
         std::ranges::none_of(named.withdrawn, std::bind_front(&Rights::leaves_some_of, &in_force));
}

std::vector<ControlRecord> without_overruling(std::vector<ControlRecord> records) {
  std::erase_if(records, [](const auto& record) { return record.kind == RecordKind::kOverruling; });
  return records;
}

std::optional<Rights> Rights::from_pages(std::span<const ControlRecord> records) {
  std::optional<SignedRights> table = SignedRights::together(records);
  return table ? std::optional(std::move(table->rights)) : std::nullopt;
}

size_t Rights::page_count(const ControlRecord& page) {
  return decode<Page>(bytes_of(page.argument)).value_or(Page{}).count;
}

UtcTime Rights::version_after(std::span<const ControlRecord> previous, UtcTime now) {
  const UtcTime latest = previous.empty()
                             ? UtcTime{}
                             : std::ranges::max(previous, {}, &ControlRecord::version).version;
  // Two operators whose dates are both behind must not give their tables one version.
  const Duration step(mix(now.time_since_epoch().count()) % Duration(100ms).count());
  return now > latest ? now : latest + 1ns + step;
}

std::vector<ControlRecord> Rights::sign(const Signer& signer, UtcTime version) const {
  SignedRights table = standing_alone(with_dates_that_travel(*this), version);
  if (std::holds_alternative<Authority>(signer)) table.owner_applied_at = applied_at;
  return pages_of(table, signer);
}

std::vector<ControlRecord> Rights::sign_after(std::span<const ControlRecord> previous,
                                              const Signer& signer, UtcTime now, Others others,
                                              const Named& named) const {
  const SignedRights last = SignedRights::together(previous).value_or(before_any_table());
  SignedRights table{version_after(previous, now), with_dates_that_travel(*this)};
  table.rights.applied_at = std::max(applied_at, last.rights.applied_at);
  const bool owner_applies =
      std::holds_alternative<Authority>(signer) && applied_at > last.rights.applied_at;
  table.owner_applied_at = owner_applies ? applied_at : last.owner_applied_at;
  table.rights.planned_at = std::max(planned_at, last.rights.planned_at);
  if (last.version != UtcTime{}) table.lineage = lineage_after({&last, 1});
  if (others == Others::kOverruled) table.lineage.covers_before = table.version;
  Dates earlier = signed_dates(last);
  const std::vector<Statement> restated = statements_of(with_dates_that_travel(
      {.sites = named.sites, .grants = named.granted, .trusted_clocks = named.trusted_clocks}));
  for (const Statement& statement : restated) earlier[statement] = table.version;
  date_statements(table, earlier);
  table.unconfirmed = last.unconfirmed;
  table.commanded = last.commanded;
  if (!restated.empty()) table.commanded.push_back(table.version);
  std::vector<Removal>& removals = table.removals;
  for (Statement& statement : statements_of({.grants = named.withdrawn})) {
    if (statement.group == kEvery && statement.member != kEvery) statement.group.clear();
    removals.push_back(Removal::of(table.version, statement, last.rights));
  }
  if (removals.empty()) {
    for (const Dates present = dates_of(table);
         const Statement& statement : statements_of(last.rights)) {
      if (!present.contains(statement) && !is_within_one_of(statement, present))
        removals.push_back(Removal::of(table.version, statement, last.rights));
    }
  }
  for (const Statement& statement : restated) {
    if (statement.kind != Statement::Kind::kGrant)
      removals.push_back(Removal::of_others(table.version, statement));
  }
  std::ranges::copy(last.removals, std::back_inserter(removals));
  bound_lists(table);
  std::vector<ControlRecord> records = pages_of(table, signer);
  if (others == Others::kMayBeOverruled) {
    records.push_back({.kind = RecordKind::kOverruling, .version = table.version});
    records.back().sign_as(signer);
  }
  return records;
}

}  // namespace lockstep
