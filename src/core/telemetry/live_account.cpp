#include "core/telemetry/live_account.h"

#include <algorithm>
#include <ranges>

#include "core/telemetry/postings.h"

namespace lockstep {
namespace {

/// A site with more entries has the older half folded, as far as all its hosts have had their say.
constexpr size_t kFewEntries = 24;
/// With this many it waits for no host. What that one tells later is then only in the report.
constexpr size_t kMostEntries = 1024;
/// An edge's entries are in order of time, give or take this.
constexpr Duration kDisorder = 6s;
/// Of the times on air and off, and of each edge's times with a right and without.
constexpr size_t kMostSpells = 1024;
constexpr Duration kRecent = 1min;
/// A shorter loss is a gap, and no outage.
constexpr Duration kDark = 1s;
/// Losses that are closer than this leave no frame between them.
constexpr Duration kSeam = 10ms;
/// The sums of a site that is being blamed for passing time are done this often.
constexpr Duration kGrowsEvery = 500ms;

void for_each_list(SiteRecord& record, auto visit) {
  for (auto& [name, host] : record) {
    for (auto& [id, boot] : host.boots) {
      for (auto* list : {&boot.frames.played, &boot.frames.gaps, &boot.stalls}) visit(name, *list);
    }
  }
}

/// A gap is told just after the frames that end it, and reaches back over the whole stall.
bool awaits_gap(const SiteRecord& record, UtcTime settled) {
  return std::ranges::any_of(std::views::values(record), [&](const HostRecord& host) {
    return std::ranges::any_of(std::views::values(host.boots), [&](const BootRecord& boot) {
      const std::vector<Entry>& played = boot.frames.played;
      return !boot.stalls.empty() && !played.empty() && boot.stalls.back().to > settled &&
             played.back().to > boot.stalls.back().to;
    });
  });
}

void keep_newest(auto& list) {
  if (list.size() > kMostSpells) list.erase(list.begin());
}

std::optional<Cause> upstream_cause(const Entry& gap) {
  for (const Cause cause :
       {Cause::kNoInput, Cause::kDamaged, Cause::kSourceChanged, Cause::kShortened}) {
    if (gap.subject == to_string(cause)) return cause;
  }
  return std::nullopt;
}

void add_counts(FrameTally& tally, const Account& account) {
  tally.frames_played += account.frames_played;
  tally.frames_missed += account.frames_missed;
  tally.without_input += account.without_input;
  tally.unrecorded += account.unrecorded;
}

void take_off_counts(FrameTally& tally, const Account& account) {
  tally.frames_played -= std::min(tally.frames_played, account.frames_played);
  tally.frames_missed -= std::min(tally.frames_missed, account.frames_missed);
  tally.without_input -= std::min(tally.without_input, account.without_input);
  tally.unrecorded -= std::min(tally.unrecorded, account.unrecorded);
}

}  // namespace

SiteReport LiveAccount::Site::report(const Accountant& accountant) const {
  return accountant.site(record, from, [this](const std::string& other) { return other != name; });
}

void LiveAccount::advance(UtcTime due, Dating dating, size_t history_limit) {
  history_limit_ = history_limit;
  if (dating.timeline != steady_.timeline) {
    // The new timeline's dates may go back over the old one's.
    for (auto& [name, site] : sites_) {
      if (steady_.timeline != 0) fold(site, kAllTime.to);
      site.from = {};
    }
    if (steady_.timeline != 0) feed_ = {};
    air_.reset();
    steady_ = dating;
  }
  dating_ = dating;
  // A host without a battery may start in 1970.
  due_ = std::max(due + dating.step_to(steady_), kAllTime.from);
}

void LiveAccount::add(const NodeEntry& named, bool is_own) {
  const bool tells_frames = named.entry.tells_of_play();
  if (!named.entry.output.empty() || (!tells_frames && !named.entry.describes_feed())) return;
  Entry entry = named.entry;
  entry.shift(entry.dating.step_to(steady_));
  entry.dating = steady_;
  if (named.role == Role::kSource) return add_from_source(entry);
  feed_.note_play(entry);
  keep_newest(feed_.played_by_any);
  const auto site = sites_.find(named.site);
  if (site == sites_.end() || !site->second.record.contains(named.node) || !tells_frames) return;
  since_ = since_.value_or(entry.from);
  if (is_own && entry.kind == kStalledEntry) {
    feed_.add_from_edge(entry);
    keep_newest(feed_.no_input);
  }
  // What a host played for the site that it has left is only in the report.
  Span here = kAllTime;
  for (const Posting& posting : postings_away(feed_, named.node, named.site)) {
    if (posting.site != named.node) here.from = std::max(here.from, posting.span.to);
  }
  site->second.record[named.node].add(named.boot, entry, here);
  site->second.stale_at = {};
  fold_if_full(site->second);
}

void LiveAccount::add_from_source(const Entry& entry) {
  if (entry.says_who_is_owed()) feed_.note_leader(entry);
  keep_newest(feed_.led);
  // The view itself excludes whom the plan drops.
  if (entry.kind == kRollCallEntry) return;
  if (entry.says_who_is_owed()) {
    // The leader says it again every hour.
    std::vector<Entry>& claims = feed_.claims[entry.subject];
    if (claims.empty() || claims.back().kind != entry.kind ||
        claims.back().message != entry.message || entry.from < claims.back().from) {
      claims.push_back(entry);
    }
    keep_newest(claims);
    if (const auto site = sites_.find(entry.message); site != sites_.end()) {
      site->second.stale_at = {};
    }
    return;
  }
  feed_.add_from_source(entry);
  for (auto* spells :
       {&feed_.on_air, &feed_.no_input, &feed_.off_air, &feed_.rested, &feed_.watched, &feed_.due})
    keep_newest(*spells);
  if (entry.kind == kOnAirEntry) {
    since_ = std::min(since_.value_or(entry.from), entry.from);
    if (entry.frames > 0 && (frame_time_ == 0s || entry.to > entry.from + kEntryPeriod / 2)) {
      frame_time_ = (entry.to - entry.from) / static_cast<std::int64_t>(entry.frames);
    }
  }
  for (auto& [name, site] : sites_) site.stale_at = {};
}

void LiveAccount::expect(const std::string& site, const std::string& host,
                         std::optional<FeedTime> told_until) {
  Site& held = sites_[site];
  held.name = site;
  const UtcTime until =
      told_until ? UtcTime{told_until->time_since_epoch() + steady_.offset} : kAllTime.to;
  const auto [record, is_new] = held.record.try_emplace(host);
  if (std::exchange(record->second.told_until, until) != until || is_new) held.stale_at = {};
}

void LiveAccount::set_dark(const std::string& site, std::optional<UtcTime> since) {
  Site& held = sites_[site];
  if (held.dark_since.has_value() == since.has_value()) return;
  held.dark_since = since;
  held.stale_at = {};
}

void LiveAccount::forget(const std::string& site, const std::string& host) {
  const auto found = sites_.find(site);
  if (found == sites_.end()) return;
  found->second.record.erase(host);
  found->second.hosts.erase(host);
  found->second.stale_at = {};
  if (found->second.record.empty()) sites_.erase(found);
}

// The leader's entry is taken to last until now, so that a dead site is counted as time passes.
FeedRecord LiveAccount::owed() const {
  FeedRecord feed{.watched = feed_.watched,
                  .due = feed_.due,
                  .played_by_any = feed_.played_by_any,
                  .on_air = feed_.on_air,
                  .no_input = feed_.no_input,
                  .off_air = feed_.off_air,
                  .rested = feed_.rested,
                  .led = feed_.led};
  if (air_) {
    Entry air = *air_;
    air.shift(air.dating.step_to(steady_));
    air.dating = steady_;
    air.to = std::max(air.to, due_);
    feed.add_from_source(air);
  }
  feed.expect_where_untold();
  for (FeedRecord::Spell& spell : feed.on_air) spell.span.to = std::min(spell.span.to, due_);
  return feed;
}

void LiveAccount::fold_if_full(Site& site) {
  std::vector<UtcTime> ends;
  std::map<std::string_view, UtcTime> told;
  for (const auto& [name, host] : site.record) told[name] = {};
  for_each_list(site.record, [&](const std::string& host, const std::vector<Entry>& list) {
    for (const Entry& entry : list) told[host] = std::max(told[host], ends.emplace_back(entry.to));
  });
  if (ends.size() <= kFewEntries) return;
  const auto middle = ends.begin() + std::ssize(ends) / 2;
  std::ranges::nth_element(ends, middle);
  const UtcTime settled = std::ranges::min(std::views::values(told)) - kDisorder;
  if (ends.size() < kMostEntries && (*middle > settled || awaits_gap(site.record, settled))) return;
  for (auto& [name, host] : site.record) {
    host.told_until = std::max(host.told_until, std::min(*middle + 1s, kAllTime.to));
  }
  fold(site, *middle);
}

// Hosts may differ by a frame on which side of `until` that lies. So what is folded is the
// difference between the sums with the old entries and without them, and no frame can be lost.
void LiveAccount::fold(Site& site, UtcTime until) {
  FeedRecord feed = owed();
  for (const auto& [name, host] : site.record) feed.claims[name] = feed_.claims[name];
  const Accountant accountant(feed);
  const SiteReport before = site.report(accountant);
  for_each_list(site.record, [until](const std::string& /*host*/, std::vector<Entry>& list) {
    std::erase_if(list, [until](const Entry& entry) { return entry.to <= until; });
  });
  for (auto& [name, host] : site.record) {
    std::erase_if(host.boots, [](const auto& boot) { return boot.second.is_empty(); });
    for (auto& [id, boot] : host.boots) boot.closed_runs = boot.frames.played.size();
  }
  site.from = std::max(site.from, until);
  site.stale_at = {};
  const SiteReport after = site.report(accountant);
  const auto carry = [&](Page& page, const Account& with, const Account& without, bool is_site) {
    add_counts(page.folded.tally, with);
    take_off_counts(page.folded.tally, without);
    list_losses(page.folded, with, until, is_site);
  };
  carry(site.whole, before.account, after.account, true);
  for (size_t index = 0; index < before.hosts.size(); ++index) {
    const HostReport& host = before.hosts[index];
    carry(site.hosts[host.name], host.account, after.hosts[index].account, false);
  }
}

void LiveAccount::list_losses(Sums& sums, const Account& account, UtcTime until,
                              bool is_site) const {
  std::vector<Entry> losses;
  std::vector<Span> spans;
  for (const Entry& gap : account.gaps) {
    if (gap.from < until) losses.push_back(cut(gap, gap.from, until));
  }
  for (const Span& span : shared_with(account.unrecorded_spans, {{kAllTime.from, until}})) {
    losses.push_back({.kind = std::string(kUnrecordedEpisode),
                      .from = span.from,
                      .to = span.to,
                      .severity = Severity::kWarning,
                      .frames = frames_in(span.to - span.from)});
  }
  for (const Entry& loss : losses) {
    spans.push_back({loss.from, loss.to});
    sums.recent.push_back(
        {spans.back(), loss.frames, loss.kind == kUnrecordedEpisode, upstream_cause(loss)});
  }
  std::erase_if(sums.recent, [this](const Loss& loss) { return loss.span.to < due_ - kRecent; });
  std::erase_if(losses, [](const Entry& loss) { return loss.frames == 0; });
  for (const Span& span : joined(is_site ? std::move(spans) : std::vector<Span>{}, kSeam)) {
    if (span.to < span.from + kDark) continue;
    losses.push_back({std::string(kDarkEpisode), span.from, span.to, Severity::kError});
  }
  std::ranges::stable_sort(losses, {}, &Entry::from);
  for (Entry& loss : losses) loss.shift(steady_.step_to(dating_));
  sums.tally.losses.add_all(losses, history_limit_);
}

void LiveAccount::add_up() {
  const auto is_stale = [this](const Site& site) { return site.stale_at <= due_; };
  if (std::ranges::none_of(std::views::values(sites_), is_stale)) return;
  FeedRecord feed = owed();
  // Lent, since there is a list for every edge.
  feed.claims = std::move(feed_.claims);
  const Accountant accountant(feed);
  for (auto& [name, site] : sites_) {
    if (is_stale(site)) add_up(site, accountant);
  }
  feed_.claims = std::move(feed.claims);
}

void LiveAccount::add_up(Site& site, const Accountant& accountant) {
  const SiteReport report = site.report(accountant);
  const auto renew = [this](Page& page, const Account& account, bool is_site) {
    const FrameTally last = std::exchange(page.all, page.folded).tally;
    FrameTally& tally = page.all.tally;
    add_counts(tally, account);
    list_losses(page.all, account, kAllTime.to, is_site);
    tally.most_played = std::max(last.most_played, tally.frames_played);
    tally.most_missed = std::max(last.most_missed, tally.frames_missed);
  };
  renew(site.whole, report.account, true);
  for (const HostReport& host : report.hosts) renew(site.hosts[host.name], host.account, false);
  if (site.dark_since) {
    site.whole.all.tally.losses.add(
        {std::string(kDarkEpisode), *site.dark_since, *site.dark_since, Severity::kError},
        history_limit_);
  }
  const bool is_unheard = std::ranges::any_of(
      site.record, [](const auto& host) { return host.second.told_until == kAllTime.to; });
  site.stale_at = is_unheard ? due_ + kGrowsEvery : kAllTime.to;
}

std::uint64_t LiveAccount::frames_in(Duration time) const {
  Duration frame = frame_time_;
  if (frame == 0s && air_ && air_->frames > 0) {
    frame = (air_->to - air_->from) / static_cast<std::int64_t>(air_->frames);
  }
  return frame > 0s ? (time + frame / 2) / frame : 0;
}

FrameTally LiveAccount::tally_of(const Page& page) const {
  FrameTally tally = page.all.tally;
  tally.frames_without_input = frames_in(tally.without_input);
  tally.frames_unrecorded = frames_in(tally.unrecorded);
  for (const Loss& loss : page.all.recent) {
    const std::uint64_t frames = loss.span.from >= due_ - kRecent ? loss.frames
                                                                  : cut({.from = loss.span.from,
                                                                         .to = loss.span.to,
                                                                         .frames = loss.frames,
                                                                         .timed = true},
                                                                        due_ - kRecent, kAllTime.to)
                                                                        .frames;
    (loss.is_unrecorded ? tally.recently_unrecorded : tally.recently_missed) += frames;
    if (!loss.upstream_cause || frames == 0) continue;
    tally.recently_lost_upstream += frames;
    tally.last_upstream_cause = *loss.upstream_cause;
  }
  return tally;
}

FrameTally LiveAccount::of_site(const std::string& site) const {
  return tally_of(sites_.at(site).whole);
}

FrameTally LiveAccount::of_host(const std::string& site, const std::string& host) const {
  return tally_of(sites_.at(site).hosts.at(host));
}

std::optional<UtcTime> LiveAccount::since() const {
  return since_ ? std::optional(*since_ + steady_.step_to(dating_)) : std::nullopt;
}

}  // namespace lockstep
