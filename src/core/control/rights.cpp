#include "core/control/rights.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "core/base/codec.h"

namespace lockstep {
namespace {

/// Room for about 10,000 pairs of a holder and a feed.
constexpr size_t kMostPages = 160;

/// A record's argument. Its subject is the page's number, so that a new page replaces the old.
struct Page {
  std::uint16_t number = 0;
  std::uint16_t count = 0;
  std::string text;

  static auto fields(auto& self) { return std::tie(self.number, self.count, self.text); }
};

std::string period_text(const Period& period) {
  std::string text;
  if (period.from != Period{}.from) text += " from " + date_text(period.from);
  if (period.until != Period{}.until) text += " until " + date_text(period.until);
  return text;
}

}  // namespace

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
  return decode<Rights>(bytes_of(whole));
}

std::vector<ControlRecord> Rights::sign(const Authority& authority, UtcTime version) const {
  constexpr size_t kTextBytes = kMaxPageBytes - (3 * sizeof(std::uint16_t));
  Rights table = *this;
  for (Grant& held : table.grants) {
    held.period = {std::clamp(held.period.from, Period{}.from, Period{}.until),
                   std::clamp(held.period.until, Period{}.from, Period{}.until)};
  }
  const std::string whole(text_of(encode(table)));
  const size_t count = (whole.size() + kTextBytes - 1) / kTextBytes;
  if (count > kMostPages) {
    throw std::runtime_error(fmt::format("the rights take {} KB, and may take at most {} KB",
                                         whole.size() / 1000, kMostPages * kTextBytes / 1000));
  }
  std::vector<ControlRecord> records;
  for (size_t number = 0; number < count; ++number) {
    const Page page{static_cast<std::uint16_t>(number), static_cast<std::uint16_t>(count),
                    whole.substr(number * kTextBytes, kTextBytes)};
    records.push_back({.kind = RecordKind::kRights,
                       .subject = std::to_string(number),
                       .version = version,
                       .argument = std::string(text_of(encode(page)))});
    records.back().sign_as(authority);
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
    for (const std::string& holder : grant.holders) {
      if (holder == kEvery) {
        of_all_.push_back(right);
      } else if (const auto site = sites.find(holder); site != sites.end()) {
        for (const std::string& node : site->second->nodes)
          by_edge_[node_id(node)].push_back(right);
      } else {
        by_edge_[node_id(holder)].push_back(right);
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
