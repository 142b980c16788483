#include "core/telemetry/live_account.h"

#include <ranges>

namespace lockstep {
namespace {

/// A site with more runs has those folded of which all its hosts and the source have had their say.
constexpr size_t kFewRuns = 32;
/// With this many it waits for no host. What that one tells later is then only in the report.
constexpr size_t kMostRuns = 2048;
/// An edge's entries are in order of time, give or take this.
constexpr Duration kDisorder = 6s;
/// Of the times on air and off, and of each edge's times with a right and without.
constexpr size_t kMostSpells = 1024;
constexpr Duration kRecent = 1min;
/// A shorter loss is a gap, and no outage.
constexpr Duration kDark = 1s;
/// Losses that are closer than this leave no frame between them.
constexpr Duration kNoFrameBetween = 10ms;
/// The sums of a site that is being blamed for passing time are done this often.
constexpr Duration kGrowsEvery = 500ms;

auto less(auto all, auto part) { return all - std::min(all, part); }

void keep_newest(auto& list) {
  if (list.size() > kMostSpells) list.erase(list.begin());
}

void add_counts(FrameCounts& counts, const Account& account) {
  counts.frames_played += account.frames_played;
  counts.frames_missed += account.frames_missed;
  counts.frames_late += account.frames_late;
  counts.without_input += account.without_input;
  counts.unrecorded += account.unrecorded;
  counts.slate += account.slate;
  counts.standby += account.standby;
  counts.unknown += account.unknown;
}

/// A stall's cost depends on all of it, so the runs since the last one played before `until` stay,
/// unless they are `too_many`.
void drop_before(HostRecord& host, UtcTime until, bool too_many) {
  for (auto& [id, boot] : host.boots) {
    UtcTime keep_from = until;
    for (const Run& run : boot.frames.played) {
      if (run.span.from <= until && !too_many) keep_from = run.span.from;
    }
    const auto is_old = [&](const Run& run) { return run.span.to < keep_from; };
    std::erase_if(boot.frames.played, is_old);
    std::erase_if(boot.frames.gaps, is_old);
    std::erase_if(boot.stalls, [&](const Stall& stall) { return is_old(stall.run); });
    for (Stall& stall : boot.stalls) stall.run.span.from = std::max(stall.run.span.from, keep_from);
  }
  std::erase_if(host.boots, [until](const auto& one) {
    const BootRecord& boot = one.second;
    return boot.frames.time().hull().to + (2 * kEntryPeriod) < until &&
           (boot.stalls.empty() || boot.stalls.back().run.span.to + kEntryPeriod < until);
  });
  const auto is_past = [until](const Spell& spell) { return spell.span.to < until; };
  for (auto& [site, spells] : host.sites) std::erase_if(spells, is_past);
  // The last of these says whether the feed is still wanted by name.
  for (Spells* spells : {&host.by_name, &host.not_by_name}) {
    if (spells->empty()) continue;
    const Spell last = std::ranges::max(*spells, {}, [](const Spell& one) { return one.span.to; });
    if (std::erase_if(*spells, is_past) > 0 && spells->empty()) spells->push_back(last);
  }
  std::erase_if(host.unneeded, is_past);
  std::erase_if(host.maybe_unneeded, is_past);
}

}  // namespace

// The leader's entry is taken to last until now, so that a dead site is counted as time passes.
void LiveAccount::with_accountant(const auto& use) {
  auto terms = std::exchange(feed_.terms, {});
  FeedRecord feed = feed_;
  feed.terms = std::move(terms);
  if (air_) {
    Entry air = *air_;
    air.shift(air.dating.step_to(steady_));
    air.dating = steady_;
    air.to = std::max(air.to, due_);
    feed.add_from_source(air);
  }
  use(Accountant(feed, {}, {due_, kAllTime.to}));
  feed_.terms = std::move(feed.terms);
}

void LiveAccount::for_each_page(Sites::value_type& site, const Accountant& accountant,
                                UtcTime until, const auto& use) {
  auto& [name, held] = site;
  Accountant::Hosts hosts;
  for (auto& [host, record] : held.hosts) {
    record.own_name_is_no_site = host != name && !own_sites_.contains(host);
    hosts[host] = &record;
  }
  const SiteReport report = accountant.site(name, hosts, {held.from, until});
  use(held.pages[""], report.account, true);
  for (const HostReport& host : report.hosts) {
    if (held.pages.contains(host.name)) use(held.pages[host.name], host.account, false);
  }
}

void LiveAccount::advance(UtcTime due, Dating dating, size_t history_limit) {
  history_limit_ = history_limit;
  if (dating.timeline != steady_.timeline) {
    // The new timeline's dates may go back over the old one's.
    for (auto& site : sites_) {
      if (steady_.timeline != 0) fold(site, kAllTime.to);
      site.second.from = {};
    }
    if (steady_.timeline != 0) {
      feed_ = {};
      first_due_ = due;
    }
    air_.reset();
    steady_ = dating;
  }
  dating_ = dating;
  // A host without a battery may start in 1970.
  due_ = std::max(due + dating.step_to(steady_), kAllTime.from);
}

void LiveAccount::set_match_start(UtcTime date) {
  if (std::exchange(match_date_, date) == date) return;
  for (auto& [name, site] : sites_) {
    site.stale_at = {};
    for (auto& [host, page] : site.pages) page.before_match = page.folded.tally;
  }
}

void LiveAccount::add(NodeEntry named, bool is_own) {
  Entry& entry = named.entry;
  if (!entry.output.empty() ||
      (!entry.tells_of_play() && !entry.describes_feed() && !entry.tells_of_need()))
    return;
  entry.shift(entry.dating.step_to(steady_));
  entry.dating = steady_;
  if (named.role == Role::kSource) return add_from_source(entry);
  feed_.add_from_edge(entry, is_own && entry.kind == kStalledEntry);
  if ((entry.kind == kPlayedEntry || entry.subject == kFateUnknown) &&
      entry.to - entry.from >= std::min<Duration>(last_played_.span.length(), 1s))
    last_played_ = {.span = entry.span(), .frames = entry.frames};
  keep_newest(feed_.played_by_any);
  keep_newest(feed_.heard_no_input);
  const auto site = sites_.find(named.site);
  if (site == sites_.end() || !site->second.hosts.contains(named.node)) return;
  if (named.site == named.node) own_sites_.insert(named.node);
  since_ = since_.value_or(entry.from);
  site->second.hosts[named.node].add(named);
  site->second.stale_at = {};
  fold_if_full(*site);
}

void LiveAccount::recall(std::vector<NodeEntry> entries) {
  if (entries.empty()) return;
  add_up();
  const Sites before = sites_;
  // Edges' entries are folded as they come, which takes the sources' of that time.
  std::ranges::stable_sort(entries, {}, [this](const NodeEntry& named) {
    return std::pair(named.role != Role::kSource,
                     named.entry.span().moved(named.entry.dating.step_to(steady_)).to);
  });
  for (NodeEntry& named : entries) {
    Entry& entry = named.entry;
    if (entry.describes_feed() && !entry.says_who_is_owed()) {
      const Span match = Span{match_date_, kAllTime.to}.moved(dating_.step_to(entry.dating));
      const Run part = cut(run_of(entry), match);
      std::tie(entry.from, entry.frames) = std::pair(part.span.from, part.frames);
    }
    add(std::move(named), /*is_own=*/false);
  }
  add_up();
  for (auto& [name, site] : sites_) {
    for (auto& [host, page] : site.pages) {
      const FrameTally& old = before.at(name).pages.at(host).all.tally;
      FrameTally& tally = page.all.tally;
      page.recalled_played += less(tally.frames_played, old.frames_played);
      page.recalled_missed += less(tally.frames_missed, old.frames_missed);
      std::tie(tally.most_played, tally.most_missed) = std::tie(old.most_played, old.most_missed);
    }
  }
}

void LiveAccount::add_from_source(const Entry& entry) {
  if (entry.kind == kMatchEntry) return;
  feed_.add_from_source(entry);
  for (Spells* spells : {&feed_.on_air, &feed_.apart, &feed_.slate, &feed_.without_slate,
                         &feed_.no_input, &feed_.off_air, &feed_.off_air_by_log, &feed_.rested,
                         &feed_.due, &feed_.due_after_all, &feed_.undecided, &feed_.led}) {
    keep_newest(*spells);
  }
  if (entry.says_who_is_owed()) {
    // The leader gives them again every hour, and itself ends those of an edge that the plan drops.
    std::vector<Entry>& terms = feed_.terms[entry.subject];
    if (entry.kind == kRollCallEntry || (entry.is_repeated && terms.size() > 1)) terms.pop_back();
    keep_newest(terms);
    if (const auto site = sites_.find(entry.message); site != sites_.end())
      site->second.stale_at = {};
    return;
  }
  if (entry.kind == kOnAirEntry) since_ = std::min(since_.value_or(entry.from), entry.from);
  for (auto& [name, site] : sites_) site.stale_at = {};
}

void LiveAccount::expect(const std::string& site, const std::string& host,
                         std::optional<FeedTime> told_until) {
  Site& held = sites_[site];
  const UtcTime until =
      told_until ? UtcTime{told_until->time_since_epoch() + steady_.offset} : kAllTime.to;
  const bool is_new = held.pages.try_emplace(host).second;
  if (std::exchange(held.hosts[host].told_until, until) != until || is_new) held.stale_at = {};
}

void LiveAccount::set_dark(const std::string& site, std::optional<UtcTime> since) {
  Site& held = sites_[site];
  if (held.dark_since.has_value() == since.has_value()) return;
  held.dark_since = since;
  held.stale_at = {};
}

void LiveAccount::forget(const std::string& site, const std::string& host) {
  const auto found = sites_.find(site);
  if (found == sites_.end() || found->second.pages.erase(host) == 0) return;
  found->second.hosts[host].told_until = kAllTime.to;
  found->second.stale_at = {};
  if (found->second.pages.size() == 1) sites_.erase(found);
}

void LiveAccount::fold_if_full(Sites::value_type& site) {
  Site& held = site.second;
  std::vector<UtcTime> ends;
  UtcTime settled = due_ - kEntryPeriod;
  for (const auto& [name, host] : held.hosts) {
    UtcTime played_until{};
    for (const auto& [id, boot] : host.boots) {
      for (const Run& run : boot.frames.played)
        played_until = std::max(played_until, ends.emplace_back(run.span.to));
      for (const Run& run : boot.frames.gaps) ends.push_back(run.span.to);
      for (const Stall& stall : boot.stalls) ends.push_back(stall.run.span.to);
    }
    if (held.pages.contains(name)) settled = std::min(settled, played_until);
  }
  if (ends.size() <= kFewRuns) return;
  const auto middle = ends.begin() + (std::ssize(ends) / 2);
  std::ranges::nth_element(ends, middle);
  const bool too_many = ends.size() >= kMostRuns;
  if (!too_many && (*middle > settled - kDisorder || *middle <= held.from)) return;
  for (auto& [name, host] : held.hosts)
    host.told_until = std::max(host.told_until, std::min(*middle + 1s, kAllTime.to));
  fold(site, std::max(held.from, *middle));
  for (auto& [name, host] : held.hosts) drop_before(host, held.from, too_many);
  std::erase_if(held.hosts, [&](const auto& host) {
    return host.second.boots.empty() && !held.pages.contains(host.first);
  });
}

void LiveAccount::fold(Sites::value_type& site, UtcTime until) {
  with_accountant([&](const Accountant& accountant) {
    count_before_match(site, accountant);
    for_each_page(site, accountant, until,
                  [this](Page& page, const Account& account, bool is_site) {
                    add_to(page.folded, account, is_site);
                  });
  });
  site.second.from = until;
  site.second.stale_at = {};
  if (until != kAllTime.to) return;
  for (auto& [name, host] : site.second.hosts) host = {};
}

void LiveAccount::count_before_match(Sites::value_type& site, const Accountant& accountant) {
  const UtcTime start = match_date_ + dating_.step_to(steady_);
  // After a change of timeline, what is folded may be of this match too.
  if (match_date_ == UtcTime{} || start <= site.second.from || start < first_due_) return;
  for_each_page(site, accountant, start, [](Page& page, const Account& account, bool /*is_site*/) {
    page.before_match = page.folded.tally;
    add_counts(page.before_match, account);
  });
}

void LiveAccount::add_to(Sums& sums, const Account& account, bool is_site) const {
  add_counts(sums.tally, account);
  sums.recently_unknown =
      (sums.recently_unknown | account.unknown_spans) & Span{due_ - kRecent, kAllTime.to};
  std::vector<Entry> losses;
  std::vector<Span> spans;
  const auto add = [&](std::string_view kind, const Run& run) {
    spans.push_back(run.span);
    if (run.frames == 0) return;
    sums.recent.push_back(run);
    losses.push_back(
        {std::string(kind), run.span.from, run.span.to, Severity::kWarning, run.cause});
    losses.back().frames = run.frames;
  };
  for (const Run& gap : account.gaps) add(kGapEntry, gap);
  for (const Span& span : account.unrecorded_spans)
    add(kUnrecordedEpisode, {.span = span, .frames = frames_in(span.length())});
  // No decoder was dark while the feed only waited.
  std::erase_if(sums.recent, [&](const Run& loss) {
    return !loss.is_missed && account.down_in_standby.meets(loss.span);
  });
  std::erase_if(sums.recent, [this](const Run& loss) { return loss.span.to < due_ - kRecent; });
  for (const Span& span : Spans(std::move(spans), kNoFrameBetween)) {
    if (is_site && span.length() >= kDark)
      losses.push_back({std::string(kDarkEpisode), span.from, span.to, Severity::kError});
  }
  std::ranges::sort(losses, {}, [](const Entry& one) { return std::pair(one.from, one.severity); });
  for (Entry& loss : losses) loss.shift(steady_.step_to(dating_));
  sums.tally.losses.add_all(losses, history_limit_);
}

void LiveAccount::add_up() {
  const auto is_stale = [this](const auto& site) { return site.second.stale_at <= due_; };
  if (std::ranges::none_of(sites_, is_stale)) return;
  const auto renew = [this](Page& page, const Account& account, bool is_site) {
    const FrameTally last = std::exchange(page.all, page.folded).tally;
    FrameTally& tally = page.all.tally;
    add_to(page.all, account, is_site);
    tally.most_played = std::max(last.most_played, less(tally.frames_played, page.recalled_played));
    tally.most_missed = std::max(last.most_missed, less(tally.frames_missed, page.recalled_missed));
  };
  const auto is_unheard = [](const auto& host) { return host.second.told_until == kAllTime.to; };
  with_accountant([&](const Accountant& accountant) {
    for (auto& site : sites_ | std::views::filter(is_stale)) {
      count_before_match(site, accountant);
      for_each_page(site, accountant, kAllTime.to, renew);
      Site& held = site.second;
      if (const auto since = held.dark_since) {
        held.pages[""].all.tally.losses.add(
            {std::string(kDarkEpisode), *since, *since, Severity::kError}, history_limit_);
      }
      held.stale_at =
          std::ranges::any_of(held.hosts, is_unheard) ? due_ + kGrowsEvery : kAllTime.to;
    }
  });
}

std::uint64_t LiveAccount::frames_in(Duration time) const {
  return feed_.frames_in({due_, due_ + time});
}

std::uint64_t LiveAccount::unknown_frames_in(Duration time) const {
  const Duration frame = last_played_.frame_time();
  return feed_.on_air.empty() && frame >= 1ms ? time / frame : frames_in(time);
}

FrameTally LiveAccount::of_host(const std::string& site, const std::string& host) const {
  const Page& page = sites_.at(site).pages.at(host);
  FrameTally tally = page.all.tally;
  const FrameCounts& before = page.before_match;
  tally.in_match = {less(tally.frames_played, before.frames_played),
                    less(tally.frames_missed, before.frames_missed),
                    less(tally.frames_late, before.frames_late),
                    less(tally.without_input, before.without_input),
                    less(tally.unrecorded, before.unrecorded),
                    less(tally.slate, before.slate)};
  tally.in_match.standby = less(tally.standby, before.standby);
  tally.in_match.unknown = less(tally.unknown, before.unknown);
  tally.recently_unknown =
      unknown_frames_in((page.all.recently_unknown & Span{due_ - kRecent, kAllTime.to}).total());
  for (FrameCounts* counts : {static_cast<FrameCounts*>(&tally), &tally.in_match}) {
    counts->frames_without_input = frames_in(counts->without_input);
    counts->frames_unrecorded = frames_in(counts->unrecorded);
    counts->frames_of_slate = frames_in(counts->slate);
    counts->frames_of_standby = frames_in(counts->standby);
    counts->frames_unknown = unknown_frames_in(counts->unknown);
  }
  for (const Run& loss : page.all.recent) {
    if (loss.span.to < due_ - kRecent) continue;
    (loss.is_missed ? tally.recently_missed : tally.recently_unrecorded) += loss.frames;
    for (const Cause cause :
         {Cause::kNoInput, Cause::kDamaged, Cause::kSourceChanged, Cause::kShortened}) {
      if (loss.has_cause(cause)) tally.recently_lost_upstream[cause] += loss.frames;
    }
  }
  return tally;
}

std::optional<UtcTime> LiveAccount::since() const {
  return since_ ? std::optional(*since_ + steady_.step_to(dating_)) : std::nullopt;
}

}  // namespace lockstep
