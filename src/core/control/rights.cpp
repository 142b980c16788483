#include "core/control/rights.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "core/base/codec.h"
#include "core/base/host_name.h"

namespace lockstep {
namespace {

/// Room for 1,000 hosts, and about 10,000 pairs of a holder and a feed.
constexpr size_t kMostPages = 180;
constexpr size_t kMostReplaced = 100;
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

  bool operator==(const HostKind&) const = default;
  static auto fields(auto& self) { return std::tie(self.role, self.region, self.feeds); }
};

struct StoredHost {
  std::string name;
  /// Empty if it is the host's own name.
  std::string site;
  std::uint16_t kind = 0;

  static auto fields(auto& self) { return std::tie(self.name, self.site, self.kind); }
};

// Tables are stored as they were signed, so fields may only be added at the end.
Bytes encode_table(const Rights& table) {
  std::vector<HostKind> kinds;
  std::vector<StoredHost> hosts;
  for (const Rights::Host& host : table.hosts) {
    const HostKind kind{host.role, host.region, host.feeds == table.feeds ? kAllFeeds : host.feeds};
    const auto index = std::ranges::find(kinds, kind) - kinds.begin();
    if (index == std::ssize(kinds)) kinds.push_back(kind);
    hosts.push_back(
        {host.name, host.site == host.name ? "" : host.site, static_cast<std::uint16_t>(index)});
  }
  return encode(table.sites, table.grants, table.trusted_clocks, table.is_complete, table.replaces,
                table.feeds, kinds, hosts, table.applied_at, table.matches);
}

std::optional<Rights> decode_table(ByteView bytes) {
  Reader reader(bytes);
  Rights table;
  reader.get(table.sites);
  reader.get(table.grants);
  reader.get(table.trusted_clocks);
  reader.get(table.is_complete);
  if (reader.ok() && reader.rest().empty()) return table;
  reader.get(table.replaces);
  reader.get(table.feeds);
  const auto kinds = reader.take<std::vector<HostKind>>();
  for (const StoredHost& host : reader.take<std::vector<StoredHost>>()) {
    if (host.kind >= kinds.size()) return std::nullopt;
    const HostKind& kind = kinds[host.kind];
    table.hosts.push_back({host.name, kind.role, kind.region,
                           host.site.empty() && kind.role == Role::kEdge ? host.name : host.site,
                           kind.feeds == kAllFeeds ? table.feeds : kind.feeds});
  }
  reader.get(table.applied_at);
  reader.get(table.matches);
  return reader.ok() ? std::optional(std::move(table)) : std::nullopt;
}

}  // namespace

std::string period_text(const Period& period) {
  std::string text;
  if (period.from != Period{}.from) text += " from " + date_text(period.from);
  if (period.until != Period{}.until) text += " until " + date_text(period.until);
  return text;
}

Rights Rights::open_to_all() { return {.grants = {{std::string(kEvery), {std::string(kEvery)}}}}; }

std::optional<Rights> Rights::from_pages(std::span<const ControlRecord> records) {
  if (records.empty()) return std::nullopt;
  const UtcTime newest = std::ranges::max(records, {}, &ControlRecord::version).version;
  std::map<std::uint16_t, Page> pages;
  for (const ControlRecord& record : records) {
    const std::optional<Page> page = decode<Page>(bytes_of(record.argument));
    if (page && record.version == newest) pages[page->number] = *page;
  }
  if (pages.empty() || pages.size() != pages.begin()->second.count) return std::nullopt;
  std::string whole;
  for (const auto& [number, page] : pages) whole += page.text;
  return decode_table(bytes_of(whole));
}

size_t Rights::page_count(const ControlRecord& page) {
  return decode<Page>(bytes_of(page.argument)).value_or(Page{}).count;
}

UtcTime Rights::version_after(std::span<const ControlRecord> previous, UtcTime now) {
  if (previous.empty() || now > previous.front().version) return now;
  // Two operators whose dates are both behind must not give their tables one version.
  return previous.front().version + 1ns + (now.time_since_epoch() % 1ms);
}

std::vector<ControlRecord> Rights::sign_after(std::span<const ControlRecord> previous,
                                              const Signer& signer, UtcTime now) const {
  if (previous.empty()) return sign(signer, now);
  const Rights last = from_pages(previous).value_or(Rights{});
  Rights table = *this;
  table.applied_at = std::max(applied_at, last.applied_at);
  table.replaces = last.replaces;
  if (table.replaces.size() >= kMostReplaced) table.replaces.erase(table.replaces.begin());
  table.replaces.push_back(previous.front().version);
  return table.sign(signer, version_after(previous, now));
}

std::vector<ControlRecord> Rights::sign(const Signer& signer, UtcTime version) const {
  const size_t room = page_room(signer) - (3 * sizeof(std::uint16_t));
  Rights table = *this;
  for (Grant& held : table.grants) {
    held.period = {std::clamp(held.period.from, Period{}.from, Period{}.until),
                   std::clamp(held.period.until, Period{}.from, Period{}.until)};
  }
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
                       .version = version,
                       .argument = std::string(text_of(encode(page)))});
    records.back().sign_as(signer);
  }
  return records;
}

void Rights::grant(const std::string& feed, const std::string& holder, Period period) {
  const auto alike = std::ranges::find_if(
      grants, [&](const Grant& held) { return held.feed == feed && held.period == period; });
  if (alike == grants.end()) {
    grants.push_back({feed, {holder}, period});
  } else if (std::ranges::count(alike->holders, holder) == 0) {
    alike->holders.push_back(holder);
  }
}

bool Rights::withdraw(const std::string& feed, const std::string& holder) {
  size_t removed = 0;
  for (Grant& held : grants) {
    // Withdrawing what is open to all must leave the feeds that were granted to all by name.
    if (held.feed == feed || (feed == kEvery && holder != kEvery))
      removed += std::erase(held.holders, holder);
  }
  std::erase_if(grants, [](const Grant& held) { return held.holders.empty(); });
  return removed > 0;
}

const Rights::Match* Rights::find_match(std::string_view name) const {
  const auto found = std::ranges::find(matches, name, &Match::name);
  return found != matches.end() ? &*found : nullptr;
}

std::vector<std::string> Rights::edges_of(const std::string& holder) const {
  const auto site = std::ranges::find(sites, holder, &Site::name);
  return site != sites.end() ? site->nodes : std::vector{holder};
}

Membership Rights::membership() const {
  Membership known{.is_complete = is_complete};
  for (const Site& site : sites) {
    std::ranges::transform(site.nodes, std::back_inserter(known.sites[site_id(site.name)]),
                           node_id);
  }
  for (const TrustedClock& clock : trusted_clocks) {
    known.trusted_clocks[node_id(clock.node)] = clock.region;
  }
  return known;
}

std::string Rights::listing() const {
  std::string lines;
  for (const Site& site : sites) {
    lines += fmt::format("the site {} is {}\n", site.name, fmt::join(site.nodes, ", "));
  }
  for (const TrustedClock& clock : trusted_clocks) {
    lines += fmt::format("the clock of {} is trusted\n", clock.node);
  }
  for (const Match& match : matches) {
    lines += fmt::format("the match {} is on {}{}\n", match.name, fmt::join(match.feeds, ", "),
                         period_text(match.period));
  }
  for (const Grant& held : grants) {
    lines += fmt::format("the feed {} is granted to {}{}\n", held.feed,
                         fmt::join(held.holders, ", "), period_text(held.period));
  }
  return grants.empty() ? lines + "no feed is granted to anyone\n" : lines;
}

RightsIndex::RightsIndex(const Rights& rights) {
  std::map<std::string_view, const Rights::Site*> sites;
  for (const Rights::Site& site : rights.sites) sites[site.name] = &site;
  for (const Rights::Grant& grant : rights.grants) {
    const Right right{grant.feed, grant.period};
    const auto give = [&](const std::string& node) {
      for (const NodeId id : ids_with_key_of(node)) by_edge_[id].push_back(right);
    };
    for (const std::string& holder : grant.holders) {
      if (holder == kEvery) {
        of_all_.push_back(right);
      } else if (const auto site = sites.find(holder); site != sites.end()) {
        std::ranges::for_each(site->second->nodes, give);
      } else {
        give(holder);
      }
    }
  }
}

bool RightsIndex::has_any(NodeId edge, std::string_view feed, auto suits) const {
  const auto applies = [&](const Right& right) {
    return (right.feed == kEvery || right.feed == feed) && suits(right.period);
  };
  if (std::ranges::any_of(of_all_, applies)) return true;
  const auto own = by_edge_.find(edge);
  return own != by_edge_.end() && std::ranges::any_of(own->second, applies);
}

bool RightsIndex::allows(NodeId edge, std::string_view feed, std::optional<UtcTime> date) const {
  return has_any(edge, feed, [&](const Period& period) {
    return !date || period == Period{} || period.contains(*date);
  });
}

bool RightsIndex::depends_on_date(NodeId edge, std::string_view feed) const {
  return !has_any(edge, feed, [](const Period& period) { return period == Period{}; }) &&
         allows(edge, feed, std::nullopt);
}

}  // namespace lockstep
