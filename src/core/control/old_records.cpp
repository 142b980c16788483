#include "core/control/old_records.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "core/base/host_name.h"

namespace lockstep {
namespace {

// These structures are in the fixed layout of base/codec.h.

/// A record's argument.
struct Page {
  std::uint16_t number = 0;
  std::uint16_t count = 0;
  std::string text;

  static auto fields(auto& self) { return std::tie(self.number, self.count, self.text); }
};

struct HostKind {
  Role role = Role::kEdge;
  std::string region;
  std::vector<std::string> feeds;
  Duration lag{};

  static auto fields(auto& self) { return std::tie(self.role, self.region, self.feeds, self.lag); }
};

struct StoredHost {
  std::string name;
  /// Empty if it is the host's own name.
  std::string site;
  std::uint16_t kind = 0;

  static auto fields(auto& self) { return std::tie(self.name, self.site, self.kind); }
};

/// A grant that was cut down in a merge names what it leaves out: "europe but paris and rome". What
/// such an edge kept of a grant to everyone is "paris via *".
struct CutName {
  std::string name;
  std::vector<std::string> left_out;

  explicit CutName(const std::string& text) : name(text.substr(0, text.find(' '))) {
    std::string_view last;
    for (const auto letters : std::views::split(text, ' ')) {
      const std::string_view word(letters.begin(), letters.end());
      if (last == "but" || last == "and") left_out.emplace_back(word);
      last = last == "but" || last == "and" ? "" : word;
    }
  }
};

/// Of some names only the hash was left, as "#123".
std::uint32_t hash_of(const std::string& name) {
  auto hash = static_cast<std::uint32_t>(stable_hash(name));
  if (name.starts_with('#')) std::from_chars(name.data() + 1, name.data() + name.size(), hash);
  return hash;
}

Rights::Grant grant_for(const Rights& table, const CutName& feed, const CutName& holder,
                        Period period) {
  Rights::Grant grant{feed.name, {holder.name}, period};
  std::ranges::transform(feed.left_out, std::back_inserter(grant.exceptions.feeds), hash_of);
  for (const std::string& name : holder.left_out) {
    std::vector<std::string> edges = table.edges_of(name);
    // Only a grant to everyone leaves out whole sites, and an edge may bear its site's name.
    if (holder.name != kEvery || std::ranges::count(edges, name) > 0) edges.clear();
    edges.push_back(name);
    for (const std::string& edge : edges) {
      for (const std::string_view mark : kHostMarks)
        grant.exceptions.edges.push_back(hash_of(edge + std::string(mark)));
    }
  }
  return grant;
}

void spell_out_grants(Rights& table) {
  for (const Rights::Grant& held : std::exchange(table.grants, {})) {
    for (const std::string& holder : held.holders)
      table.grants.push_back(grant_for(table, CutName(held.feed), CutName(holder), held.period));
  }
}

/// A match was granted as each of its feeds, for just its time.
void recognize_matches(Rights& table) {
  using Right = std::tuple<std::string, Period, std::string>;
  std::set<Right> rights;
  std::set<std::string> holders;
  for (const Rights::Grant& held : std::exchange(table.grants, {})) {
    if (!held.exceptions.empty()) {
      table.grants.push_back(held);
      continue;
    }
    for (const std::string& holder : held.holders) rights.emplace(held.feed, held.period, holder);
    holders.insert(held.holders.begin(), held.holders.end());
  }
  std::set<Right> left = rights;
  for (const Rights::Match& match : table.matches) {
    for (const std::string& holder : holders) {
      const auto is_held = [&](const std::string& feed) {
        return rights.contains({feed, match.right(), holder});
      };
      if (!std::ranges::all_of(match.feeds, is_held)) continue;
      table.match_grants.push_back({match.name, {holder}});
      for (const std::string& feed : match.feeds) left.erase({feed, match.right(), holder});
    }
  }
  for (const auto& [feed, period, holder] : left) table.grant(feed, holder, period);
}

void set_rights(FiledTable& filed, const Rights& table) {
  filed.content = FactMap{}.edits_towards(facts_of(table));
}

/// A table that cannot be read allows nothing.
FiledTable decode_table(ByteView bytes, const ControlRecord& page) {
  FiledTable filed{.stamp = {page.version, page.signed_by(), page.version, true}};
  Reader reader(bytes);
  Rights table;
  reader.get(table.sites);
  reader.get(table.grants);
  reader.get(table.trusted_clocks);
  reader.get(table.is_complete);
  // The tables of release 0.1.0 end here.
  if (!reader.rest().empty()) {
    reader.get(filed.made_from);
    reader.get(table.feeds);
    const auto kinds = reader.take<std::vector<HostKind>>();
    for (const StoredHost& host : reader.take<std::vector<StoredHost>>()) {
      if (host.kind >= kinds.size()) continue;
      const HostKind& kind = kinds[host.kind];
      const bool takes_all = kind.feeds == std::vector{std::string(kEvery)};
      table.hosts.push_back({host.name, kind.role, kind.region,
                             host.site.empty() && kind.role == Role::kEdge ? host.name : host.site,
                             takes_all ? table.feeds : kind.feeds, kind.lag});
    }
    reader.get(table.applied_at);
    reader.get(table.matches);
    reader.get(table.planned_at);
    reader.get(filed.stamp.covers_before);
  }
  if (!reader.ok()) table = {};
  spell_out_grants(table);
  recognize_matches(table);
  set_rights(filed, table);
  filed.edition = filed.made_from.size() + 1;
  return filed;
}

bool replaces(const FiledTable& later, const TableStamp& earlier) {
  return later.is_or_follows(earlier.serial) ||
         (earlier.is_from_before_log && earlier.serial < later.stamp.covers_before);
}

/// Cuts `later` down to what `other` grants too.
void keep_common(FiledTable& later, const FiledTable& other) {
  Rights table = later.rights();
  const RightsIndex index(other.rights());
  const auto cut = [&](std::vector<std::string>& holders, std::span<const std::string> feeds,
                       Period period) {
    std::erase_if(holders, [&](const std::string& holder) {
      return std::ranges::any_of(table.edges_of(holder), [&](const std::string& edge) {
        return std::ranges::any_of(feeds, [&](const std::string& feed) {
          return !index.allows_all(node_id(edge), feed, period);
        });
      });
    });
  };
  for (Rights::Grant& held : table.grants) cut(held.holders, {&held.feed, 1}, held.period);
  for (Rights::MatchGrant& held : table.match_grants) {
    if (const Rights::Match* match = table.find_match(held.match))
      cut(held.holders, match->feeds, match->right());
  }
  set_rights(later, table);
  later.made_from.push_back(other.stamp.serial);
  std::ranges::copy(other.made_from, std::back_inserter(later.made_from));
  later.stamp.signed_by += " (cut down to what " + other.stamp.signed_by + " granted as well)";
}

void adopt_table(std::span<const ControlRecord> records, FactMap& facts) {
  std::optional<FiledTable> table = old_table_in(records);
  if (!table) return;
  if (const auto held = facts.get<TableStamp>(fact::kStamp)) {
    const auto is_seen = [&](UtcTime serial) { return facts.contains(fact::seen(serial)); };
    const bool is_covered =
        is_seen(table->stamp.serial) || table->stamp.serial < held->covers_before;
    if (is_covered && std::ranges::all_of(table->made_from, is_seen)) return;
    if (table->stamp.serial < held->covers_before) return;
    if (held->serial == table->stamp.serial || !replaces(*table, *held)) {
      FiledTable other{.stamp = *held};
      set_rights(other, table_in(facts).value_or(Rights{}));
      if (other.stamp.serial > table->stamp.serial) std::swap(other, *table);
      keep_common(*table, other);
    }
  }
  facts.apply(edits_for_table(facts, table->facts(), table->stamp, table->made_from));
}

void adopt_controls(std::span<const ControlRecord> records, FactMap& facts) {
  std::multimap<UtcTime, const ControlRecord*> by_date;
  for (const ControlRecord& record : records) {
    if (record.is_control()) by_date.emplace(record.version, &record);
  }
  for (const auto& [date, control] : by_date) {
    const std::string feed = control->feed().empty() ? std::string(kEvery) : control->feed();
    const std::string key = fact::control(feed, control->kind, control->subject);
    const auto is_as_late = [&, given = date](const std::string& other) {
      const auto held = facts.get<ControlFact>(other);
      return held && held->period.from >= given;
    };
    if (is_as_late(key) || is_as_late(fact::control(kEvery, control->kind, control->subject)))
      continue;
    std::vector<Edit> edits = edits_for_control(facts, *control, feed, {date}, {});
    std::erase_if(edits, [&](const Edit& edit) { return is_as_late(edit.key); });
    facts.apply(edits);
    // An undoing is kept too, since another server may yet bring what it undid.
    facts.set(
        key,
        ControlFact{
            control->in_force, control->argument, control->latency, {date}, control->signed_by()});
  }
}

/// A part counted only once the table of its plan had come.
void adopt_parts(std::span<const ControlRecord> records, FactMap& facts) {
  const UtcTime applied_at = facts.get<PlanFact>(fact::kPlan).value_or(PlanFact{}).applied_at;
  std::map<std::pair<std::string, UtcTime>, std::vector<ControlRecord>> parts;
  for (const ControlRecord& page : records) {
    if (page.kind != RecordKind::kPart || page.version > applied_at || page.argument.empty())
      continue;
    parts[{fact::part(fact::word(page.subject, 0), page.issuer.has_value()), page.version}]
        .push_back(page);
  }
  for (auto& [name, pages] : parts) {
    const auto held = facts.get<std::vector<ControlRecord>>(name.first);
    const bool is_newer = !held || held->empty() || held->front().version < name.second;
    std::ranges::sort(pages, {}, &ControlRecord::subject);
    if (is_newer && std::ssize(pages) == pages.front().argument[0]) facts.set(name.first, pages);
  }
}

}  // namespace

std::optional<FiledTable> old_table_in(std::span<const ControlRecord> records) {
  std::map<UtcTime, std::map<std::uint16_t, Page>, std::greater<>> pages_by_version;
  std::map<UtcTime, const ControlRecord*> signers;
  UtcTime overruling{};
  for (const ControlRecord& record : records) {
    if (record.kind == RecordKind::kOverruling) overruling = std::max(overruling, record.version);
    if (record.kind != RecordKind::kRights) continue;
    if (const std::optional<Page> page = decode<Page>(bytes_of(record.argument))) {
      pages_by_version[record.version][page->number] = *page;
      signers[record.version] = &record;
    }
  }
  std::optional<FiledTable> latest;
  for (const auto& [version, pages] : pages_by_version) {
    if (version < overruling || pages.size() != pages.begin()->second.count) continue;
    std::string whole;
    for (const auto& [number, page] : pages) whole += page.text;
    FiledTable table = decode_table(bytes_of(whole), *signers.at(version));
    if (!latest) {
      latest = std::move(table);
    } else if (!replaces(*latest, table.stamp)) {
      keep_common(*latest, table);
    }
  }
  return latest;
}

std::vector<Edit> edits_to_adopt(std::span<const ControlRecord> records, const FactMap& facts) {
  FactMap after = facts;
  adopt_table(records, after);
  adopt_controls(records, after);
  adopt_parts(records, after);
  return facts.edits_towards(after);
}

}  // namespace lockstep
