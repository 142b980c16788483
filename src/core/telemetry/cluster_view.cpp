#include "core/telemetry/cluster_view.h"

#include <algorithm>

#include "core/base/codec.h"
#include "core/control/plan_revocations.h"
#include "core/host/own_rights.h"
#include "core/link/router.h"

namespace lockstep {
namespace {

/// Without a word from its parent, a node whose report is this late is silent.
constexpr Duration kSilentAfter = 4s;
/// So many greetings are not lost in a row by chance.
constexpr Duration kSpareSilentAfter = 8s;
/// Servers repeat it several times in this.
constexpr Duration kExpiryToldFor = 1min;
constexpr size_t kReportsASecond = 1500;
constexpr Duration kAskEvery = 180ms;
/// To review every node in every turn would take a core at 20,000 pairs of a node and a feed.
constexpr Duration kLongestRest = 4s;
/// A right begins or ends this much sooner or later, if the date steps by less.
constexpr Duration kStepOfDate = 100ms;
/// After a short break a node may have no news, and then only a request makes it report soon.
constexpr Duration kAskSilentEvery = 500ms;
constexpr Duration kAskSilentFor = 15s;
/// Keeps a tick short when a whole region goes quiet; the rest are asked at the next.
constexpr size_t kMaxAsksAtOnce = 150;
/// Time for three requests, on top of the round trip.
constexpr Duration kTimeToAnswer = 500ms;
/// About how long ago a child fell quiet when its parent's word of it arrives.
constexpr Duration kAgeOfSuspicion = 500ms;
/// From any node to a source, unless something holds it up.
constexpr Duration kLongestWay = 1s;
constexpr Duration kOwnFreeze = 500ms;
/// No report of a process that has ended is this late.
constexpr Duration kLatestReport = 3s;
constexpr Duration kKeySharedFor = 10s;
/// Longer than a day's matches, so that a dead site does not drop off the wall during one.
constexpr Duration kForgetAfter = 12h;
/// For a node that should run to find a supplier and be heard.
constexpr Duration kTimeToAppear = 10s;
/// `apply` hands in a plan's revocations as soon as the plan is in the log.
constexpr Duration kRevocationsFollowIn = 30s;
/// News of a node is not repeated to the other sources, so they let this many reports go by.
constexpr int kLostNews = 12;
/// An edge's entries overtake each other by no more than this.
constexpr Duration kDisorder = 1s;
/// A site's count does not wait longer than this for one host's entries.
constexpr Duration kLongestLag = 30s;
/// Twins may date a frame this differently.
constexpr Duration kDoubt = 200ms;
/// In case a record lacks the first.
constexpr Duration kRepeatTermsEvery = 1h;
/// It must fit in a page of the log, beside the longest names.
constexpr size_t kMaxEntryBytes = kRoutedMessageBytes - 160;
constexpr size_t kMaxEpisodesInAll = 200'000;
constexpr Duration kWeek = 7 * 24h;
/// For a source that has lost the lead to find a supplier, by which it can be asked.
constexpr Duration kTimeToFollow = 1500ms;

/// Keeps an entry from overflowing a sum.
bool is_plausible(const Entry& entry) {
  constexpr std::uint64_t kFramesInAWeek = 1000 * (kWeek / 1s);
  return entry.from >= UtcTime{} && entry.from <= entry.to && entry.to < UtcTime{3 * kForever} &&
         entry.to - entry.from <= kLongestEntry && entry.frames <= kFramesInAWeek &&
         entry.holes.size() <= kMaxHoles && entry.spoiled >= 0s && entry.spoiled <= kWeek &&
         entry.frame_time >= 0s && entry.frame_time <= kWeek && entry.unevenness >= 0s &&
         entry.unevenness <= kWeek && entry.untold >= 0s && entry.untold <= 2 * kEntryPeriod &&
         entry.severity <= Severity::kError && entry.dating.offset >= -kForever &&
         entry.dating.offset <= 2 * kForever && entry.periods.size() <= kMaxPeriods &&
         listed_bytes(entry) <= kMaxEntryBytes;
}

bool are_valid(std::string_view node, std::string_view site, Role role) {
  const bool is_named =
      !is_taker(node) || (role == Role::kEdge && is_valid_name(site_of_taker(node)));
  return is_named && is_valid_name(key_name(carrier_of(node))) &&
         (site.empty() || site == node || is_valid_name(site)) && role <= Role::kEdge;
}

bool is_left_revoked(const Roll& roll, const NodeSummary& node) {
  if (!roll.decisions || !roll.has_revoked(node)) return false;
  const std::string_view name = key_name(node.name);
  return roll.decisions->facts().get<UtcTime>(fact::key(kLeftRevoked, name)) ==
         roll.revocations->at(node_id(name));
}

}  // namespace

bool is_out_of_plan(const Rights* plan, const std::string& feed) {
  return plan != nullptr && !plan->hosts.empty() &&
         std::ranges::none_of(plan->hosts, [&](const Rights::Host& host) {
           return host.role == Role::kSource && takes_part(host, feed);
         });
}

bool is_valid(const NodeSummary& node) { return are_valid(node.name, node.given_site, node.role); }

bool is_fit_to_keep(const NodeEntry& named) {
  return are_valid(named.node, named.site, named.role) && is_plausible(named.entry) &&
         (!named.entry.describes_feed() || named.role == Role::kSource);
}

// A new leader brings its own date, however wrong, while entries on the old one are still on their
// way. So any date will do, but one node cannot fill the record's folder with days.
bool ClusterView::may_bear(Known& known, UtcTime date) const {
  const auto day = date.time_since_epoch() / 24h;
  const bool is_near = !here_.has_date() || std::chrono::abs(date - here_.date) <= kWeek;
  if (is_near || std::ranges::count(known.far_days, day) > 0) return true;
  if (!known.new_far_days.allow(here_.now)) return false;
  if (known.far_days.size() == kMostFarDays) known.far_days.erase(known.far_days.begin());
  known.far_days.push_back(day);
  return true;
}

void ClusterView::begin_turn(Viewpoint viewpoint) {
  const Viewpoint before = std::exchange(here_, std::move(viewpoint));
  if (here_.has_date()) {
    account_.advance(here_.date - here_.latency, here_.dating, history_limit());
  } else {
    here_.dating = before.dating;
  }
  // Each day's record must say who is owed the feed, as the day before may be removed.
  if (here_.date.time_since_epoch() / 24h != before.date.time_since_epoch() / 24h)
    repeat_terms_at_ = kLongAgo;
  if (here_.dating.timeline != before.dating.timeline) {
    for (auto& [id, known] : nodes_) known.told_until.reset();
  }
  // Rights go by the date, so a step of it moves them in feed time.
  if ((here_.leads() && !before.leads()) || terms_dating_.has_jumped_to(here_.dating)) {
    terms_dating_ = here_.dating;
    repeat_terms_at_ = kLongAgo;
    for (auto& [id, known] : nodes_) known.terms.reset();
  }
  has_new_rights_ = here_.roll.rights != before.roll.rights || here_.latency != before.latency;
  reviews_all_ = has_new_rights_ || before.now == kNever || here_.leader != before.leader ||
                 here_.roll.revocations != before.roll.revocations ||
                 here_.roll.decisions != before.roll.decisions ||
                 here_.roll.plan != before.roll.plan ||
                 std::chrono::abs(here_.roll.today - before.roll.today - (here_.now - before.now)) >
                     kStepOfDate;
  // While this process was not running it heard nobody, which says nothing about them.
  if (before.now == kNever || here_.now > before.now + kOwnFreeze) {
    thawed_at_ = here_.now;
    for (auto& [id, known] : nodes_) {
      if (known.standing == Standing::kAnswering) known.heard_at = here_.now;
      known.suspicion.reset();
    }
  }
  if (here_.leads() && !before.leads()) take_lead(before.leader);
  catch_up_.begin_turn(before, here_);
  if (here_.role == Role::kSource && (here_.leader || here_.is_leaving) &&
      here_.roll.plan != followed_plan_) {
    follow_plan();
  }
}

void ClusterView::take_lead(std::optional<NodeId> former) {
  matches_.clear();
  for (auto& [id, known] : nodes_) {
    if (known.standing != Standing::kAnswering) continue;
    known.heard_at = std::max(known.heard_at, here_.now - known.period);
    // A leader has no parent to miss it, so losing the lead is the first sign of its death.
    if (id != former) continue;
    known.suspicion = Suspicion{here_.now};
    known.ask_at = here_.now + kTimeToFollow;
  }
}

void ClusterView::follow_plan() {
  // The plan that a source starts with is no news.
  if (followed_plan_ || here_.now > thawed_at_ + kTimeToAppear) plan_came_at_ = here_.now;
  followed_plan_ = here_.roll.plan;
  if (!here_.roll.lists_hosts()) return;
  repeat_terms_at_ = kLongAgo;
  for (auto& [id, known] : nodes_) {
    known.is_retired = std::exchange(known.is_planned, false) || known.is_retired;
    if (known.is_silent_spare && known.standing == Standing::kAbsent) {
      set_standing(here_.date, known, Standing::kLeft);
    }
  }
  for (const Rights::Host& host : followed_plan_->placed_hosts()) {
    if (!takes_part(host, here_.feed)) continue;
    Known* known = find_or_add(
        {.name = host.name, .region = host.region, .given_site = host.site, .role = host.role});
    if (known == nullptr) continue;
    known->is_planned = true;
    known->planned_site = host.site;
    known->is_retired = false;
    // A host that is down or cut off moves with the plan too.
    NodeSummary moved = placed(*known->summary);
    if (moved.site() == known->summary->site()) continue;
    set_summary(*known, std::move(moved));
    review_site(here_.date, known->summary->site());
  }
}

// A source that restarts in a match must not show the share of only the rest of it.
void ClusterView::count_match_so_far(const std::vector<NodeEntry>& stored) {
  if (!match_) return;
  std::vector<NodeEntry> entries;
  for (const NodeEntry& named : stored) {
    const Entry& entry = named.entry;
    const UtcTime end = entry.span().moved(entry.dating.step_to(here_.dating)).to;
    if ((end > match_->second || entry.says_who_is_owed()) && is_fit_to_keep(named) &&
        counted_.add(node_id(named.node), named.boot, named.number))
      entries.push_back(named);
  }
  account_.recall(std::move(entries));
}

// Terms stand until the next, and a source gives them only for the edges in its view.
void ClusterView::recall(const std::vector<NodeEntry>& stored) {
  count_match_so_far(stored);
  catch_up_.recall(here_, stored);
  std::map<std::string, const Entry*> newest;
  std::map<std::string, UtcTime> keys;
  for (const NodeEntry& named : stored) {
    const Entry& entry = named.entry;
    if (named.role != Role::kSource || !entry.says_who_is_owed() || entry.subject.empty()) continue;
    keys[entry.subject] = std::max(keys[entry.subject], entry.issued);
    const Entry*& last = newest[entry.subject];
    if (last == nullptr || last->to <= entry.to) last = &entry;
  }
  const Roll& roll = here_.roll;
  for (const auto& [name, terms] : newest) {
    NodeSummary edge{.name = name, .given_site = terms->message, .key_issued = keys[name]};
    learn_key(name, edge.key_issued);
    if (!here_.leads() || !here_.has_date() || roll.lists_hosts() || terms->is_planned ||
        terms->to < here_.date - kForgetAfter)
      continue;
    // Format 3 names no site for an edge that only lacks the right, and may not say which key it
    // had.
    const bool lacked_right =
        terms->kind == kExcludedEntry && !roll.allows(name, here_.feed, terms->to);
    const bool may_be_revoked = edge.key_issued == UtcTime{} && roll.has_revoked(edge);
    if ((!terms->message.empty() || lacked_right) && !may_be_revoked) find_or_add(placed(edge));
  }
}

// Otherwise the revocation of an earlier key could not be told from that of an edge that is down.
void ClusterView::learn_key(const std::string& edge, UtcTime issued) {
  Known* known = find(node_id(edge));
  if (known == nullptr || known->summary->key_issued >= issued) return;
  NodeSummary summary = *known->summary;
  summary.key_issued = issued;
  set_summary(*known, std::move(summary));
}

ClusterView::Known* ClusterView::find(NodeId id) {
  const auto found = nodes_.find(id);
  return found != nodes_.end() ? &found->second : nullptr;
}

ClusterView::Known* ClusterView::find_or_add(const NodeSummary& hearsay) {
  if (Known* known = find(node_id(hearsay.name))) return known;
  if (nodes_.size() >= kMaxViewedNodes) return nullptr;
  Known& known = nodes_[node_id(hearsay.name)];
  NodeSummary summary = hearsay;
  if (summary.given_site == summary.name) summary.given_site.clear();
  take_summary(known, std::move(summary));
  return &known;
}

// A host names its old site, or none, until it is restarted, and its twins must not fall apart
// meanwhile.
NodeSummary ClusterView::placed(NodeSummary node) {
  const auto& sites = here_.roll.membership;
  if (!sites) return node;
  if (const Known* known = find(node_id(node.name)); known != nullptr && known->is_planned) {
    if (node.site() != known->planned_site)
      node.given_site = known->planned_site != node.name ? known->planned_site : "";
  } else if (!sites->allows_site(node.name, site_id(node.given_site))) {
    node.given_site.clear();
  }
  return node;
}

const NodeSummary* ClusterView::take_report(const NodeReport& report) {
  NodeSummary summary = placed(report.summary);
  Known* known = report.entries_only ? find(node_id(summary.name)) : find_or_add(summary);
  if (known == nullptr || (report.entries_only && !known->was_heard)) return nullptr;
  const bool is_first = !std::exchange(known->was_heard, true);
  if (is_first) known->boot = {.id = report.boot, .first_heard_at = here_.now};
  Boot& sender = boot_of(*known, report.boot);
  const bool is_newest = &sender == &known->boot && !is_stale(*known, report) &&
                         (is_first || report.sequence > sender.sequence);
  sender.sequence = std::max(sender.sequence, report.sequence);
  if (!is_newest || report.entries_only) return known->summary.get();

  if (report.growing && is_plausible(*report.growing)) known->growing = report.growing;
  if (summary.farewell) known->growing.reset();
  known->stands_by = report.growing && report.growing->subject == kStandingBy;
  if (report.growing && (report.growing->message == kByName || !is_taker(summary.name)))
    known->has_by_name = report.growing->message == kByName;
  if (summary.role == Role::kSource && node_id(summary.name) == here_.leader) {
    account_.set_air(report.growing ? known->growing : std::nullopt);
  }
  if (here_.now > plan_came_at_ + kRevocationsFollowIn && !is_excluded(known->standing))
    known->kept_key_under = here_.roll.plan_stamp();
  known->owes_earlier_entries =
      summary.state == NodeState::kLive && report.complete_until == FeedTime{};
  known->period = as_report_period(report.period_s);
  take_summary(*known, std::move(summary));
  return known->summary.get();
}

std::optional<std::string> ClusterView::admit_late(NodeSummary edge) {
  if (here_.roll.has_revoked(edge)) return std::nullopt;
  edge = placed(std::move(edge));
  const bool is_new = !nodes_.contains(node_id(edge.name));
  Known* known = find_or_add(edge);
  if (known == nullptr) return std::nullopt;
  if (is_new) known->standing = Standing::kLeft;
  return edge.site();
}

void ClusterView::note_complete(const NodeReport& report) {
  Known& known = nodes_.at(node_id(report.summary.name));
  if (report.boot != known.boot.id || report.sequence != known.boot.sequence ||
      report.entries_only || known.standing != Standing::kAnswering) {
    return;
  }
  if (report.summary.state == NodeState::kLive) known.history.end(kStallEpisode, here_.date);
  if (report.complete_until > FeedTime{}) {
    known.told_until = std::min(
        std::max(report.complete_until, known.told_until.value_or(FeedTime{})), here_.feed_now());
  }
  review_site(here_.date, known.summary->site());
}

bool ClusterView::is_stale(const Known& known, const NodeReport& report) const {
  if (!report.made_at || report.timeline != here_.dating.timeline) return false;
  if (!known.suspicion && known.standing != Standing::kSilent) return false;
  const LocalTime doubted_at = known.standing == Standing::kSilent ? known.silenced_at : here_.now;
  return *report.made_at < here_.feed_now() - std::max(kLongestWay, here_.now - doubted_at);
}

ClusterView::Boot& ClusterView::boot_of(Known& known, std::uint32_t boot) {
  const LocalTime now = here_.now;
  if (boot == known.boot.id) return known.boot;
  if (known.earlier_boot && boot == known.earlier_boot->id) {
    if (now > known.boot.first_heard_at + kLatestReport)
      known.key_shared_until = now + kKeySharedFor;
    // The newer process has ended, and the older one never did.
    if (now < known.heard_at + known.overdue_after()) return *known.earlier_boot;
    std::swap(known.boot, *known.earlier_boot);
    return known.boot;
  }
  keep_last_words(known);
  known.earlier_boot = std::exchange(known.boot, {.id = boot, .first_heard_at = now});
  known.told_until.reset();
  known.history.end(kStallEpisode, here_.date);
  const bool had_left =
      std::exchange(known.was_excluded, false) || known.standing == Standing::kLeft;
  mark(known, here_.date, had_left ? "rejoined" : kRestartedEpisode);
  return known.boot;
}

// The node may yet tell the whole entry. As another boot's, the two are laid over each other.
void ClusterView::keep_last_words(Known& known) {
  std::optional<Entry> growing = std::exchange(known.growing, {});
  if (!growing || !here_.leads() || growing->to == growing->from) return;
  const NodeSummary& node = *known.summary;
  if (growing->kind == kPlayedEntry)
    growing->untold = std::min(growing->untold + known.overdue_after(), 2 * kEntryPeriod);
  const auto boot = stable_hash(text_of(encode(known.boot.id, growing->to)));
  findings_.last_words.push_back({.node = node.name,
                                  .site = node.site(),
                                  .role = node.role,
                                  .boot = static_cast<std::uint32_t>(boot),
                                  .entry = *std::move(growing)});
}

void ClusterView::set_summary(Known& known, NodeSummary summary) {
  known.settled_until = kLongAgo;
  if (!known.summary || known.summary->site() != summary.site()) {
    if (known.summary) leave_site(*known.summary);
    if (summary.role == Role::kEdge) sites_[summary.site()].hosts.insert(node_id(summary.name));
  }
  known.summary = std::make_shared<const NodeSummary>(std::move(summary));
}

void ClusterView::take_summary(Known& known, NodeSummary summary) {
  set_summary(known, std::move(summary));
  known.heard_at = here_.now;
  known.ask_at = here_.now + (known.owes_entries ? kTimeToAnswer : known.overdue_after());
  known.suspicion.reset();
  const std::optional<Farewell> farewell = known.summary->farewell;
  const Standing gone = farewell == Farewell::kLeft ? Standing::kLeft : Standing::kStopped;
  if (!is_excluded(known.standing))
    set_standing(here_.date, known, farewell ? gone : Standing::kAnswering);
  review_site(here_.date, known.summary->site());
}

void ClusterView::set_standing(UtcTime date, Known& known, Standing standing) {
  const Standing before = std::exchange(known.standing, standing);
  if (before == standing) return;
  known.settled_until = kLongAgo;
  known.was_excluded = known.was_excluded || is_excluded(standing);
  known.has_by_name = known.has_by_name && !is_excluded(standing);
  known.history.end(kSilentEpisode, date);
  if (is_unheard(standing)) {
    known.history.add({std::string(kSilentEpisode), date, date, Severity::kError,
                       std::string(standing == Standing::kAbsent ? kNeverHeard : "")},
                      history_limit());
  } else if (standing != Standing::kAnswering && known.was_heard) {
    known.history.end(kStallEpisode, date);
    mark(known, date, standing_name(standing));
  }
  review_site(date, known.summary->site());
}

bool ClusterView::take_entry(NodeEntry& named) {
  Entry& entry = named.entry;
  if (entry.from <= UtcTime{}) {
    entry.from = entry.to = here_.date;
    entry.dating = here_.dating;
  }
  if (!is_fit_to_keep(named)) return false;
  Known* known = find_or_add({.name = named.node, .given_site = named.site, .role = named.role});
  if (known == nullptr || !may_bear(*known, entry.from) || !may_bear(*known, entry.to))
    return false;
  if (entry.kind == kTermsEntry && !entry.is_from_log && !entry.message.empty() &&
      are_valid(entry.subject, entry.message, Role::kEdge))
    find_or_add({.name = entry.subject, .given_site = entry.message});
  if (Known* edge = entry.says_who_is_owed() ? find(node_id(entry.subject)) : nullptr) {
    learn_key(entry.subject, entry.issued);
    // A source that led in a cut may have lacked a decision or a revocation.
    if (node_id(named.node) != here_.self) edge->terms.reset();
    edge->settled_until = kLongAgo;
  }
  if (counted_.add(node_id(named.node), named.boot, named.number))
    account_.add(named, node_id(named.node) == here_.self);
  if (entry.tells_of_play()) {
    if (entry.output.empty()) note_frames(*known, named);
  } else if ((!entry.describes_feed() || entry.kind == kInputFaultEntry) &&
             !entry.is_bookkeeping() && !is_excluded(known->standing)) {
    Entry shown = entry;
    shown.shift(entry.dating.step_to(here_.dating));
    shown.from = std::min(shown.from, here_.date);
    shown.to = std::min(shown.to, here_.date);
    known->history.add(shown, history_limit());
  }
  return true;
}

// A node with a thin line may never have told all that it has, and its count must still move on.
void ClusterView::note_frames(Known& known, const NodeEntry& named) {
  const Entry& entry = named.entry;
  const auto site = sites_.find(known.summary->site());
  if (site == sites_.end() || entry.dating.timeline != here_.dating.timeline) return;
  const FeedTime end =
      std::min(FeedTime{entry.to.time_since_epoch() - entry.dating.offset}, here_.feed_now());
  if (entry.kind != kPlayedEntry && entry.subject != to_string(Cause::kOffAir))
    site->second.newest_gap = std::max(site->second.newest_gap, end);
  if (named.boot == known.boot.id && !known.owes_earlier_entries) {
    known.told_until = std::max(end - kDisorder, known.told_until.value_or(FeedTime{}));
  }
  review_site(here_.date, site->first);
}

void ClusterView::mark(Known& known, UtcTime date, std::string_view kind) {
  known.history.add({std::string(kind), date, date}, history_limit());
}

std::uint8_t ClusterView::report_period_s() const {
  const size_t seconds = (nodes_.size() * here_.feeds + kReportsASecond - 1) / kReportsASecond;
  return std::min<size_t>(seconds, kLongestReportPeriod / 1s);
}

size_t ClusterView::history_limit() const {
  return std::min<size_t>(kMaxEpisodesInAll / (nodes_.size() + 1), 2000);
}

void ClusterView::leave_site(const NodeSummary& summary) {
  const auto site = sites_.find(summary.site());
  if (site == sites_.end()) return;
  account_.forget(site->first, summary.name);
  site->second.hosts.erase(node_id(summary.name));
  if (site->second.hosts.empty()) sites_.erase(site);
}

void ClusterView::review_site(UtcTime date, const std::string& name) {
  const auto found = sites_.find(name);
  if (found == sites_.end()) return;
  Site& site = found->second;
  bool delivers = false;
  bool is_expected = false;
  for (const NodeId id : site.hosts) {
    Known& host = nodes_.at(id);
    const NodeView view{.summary = host.summary, .standing = host.standing};
    const bool owed =
        std::exchange(host.owes_entries, site.hosts.size() > 1 && view.delivers() &&
                                             host.told_until < site.newest_gap + kDoubt);
    if (host.owes_entries != owed) {
      host.ask_at = owed ? host.heard_at + host.overdue_after() : kLongAgo;
      host.settled_until = kLongAgo;
    }
    delivers = delivers || view.delivers();
    is_expected = is_expected ||
                  (is_expected_to_play(host.standing) && host.summary->state != NodeState::kOffAir);
    // One that plays has entries on their way, even if this source has had none yet.
    std::optional<FeedTime> told_until = view.answers() ? host.told_until : std::nullopt;
    if (told_until || view.delivers()) {
      told_until = std::max(told_until.value_or(FeedTime{}),
                            site.hosts.size() > 1 ? site.newest_gap - kLongestLag : FeedTime{});
    }
    account_.expect(name, host.summary->name, told_until);
  }
  delivers = delivers && !is_only_standing_by(name);
  site.has_delivered = delivers || (site.has_delivered && is_expected);
  const bool is_dark = site.has_delivered && !delivers;
  account_.set_dark(name, is_dark ? std::optional(date - here_.latency) : std::nullopt);
}

bool ClusterView::is_only_standing_by(const std::string& site) const {
  bool is_wanted = false;
  for (const NodeId id : sites_.at(site).hosts) {
    const Known& host = nodes_.at(id);
    if (!host.stands_by && NodeView{host.summary, host.standing}.delivers()) return false;
    is_wanted = is_wanted || (host.has_by_name && !host.has_left());
  }
  return is_wanted;
}

void ClusterView::suspect(NodeId witness, const std::vector<NodeId>& quiet) {
  std::vector<NodeId> servers;
  const auto doubt = [&](Known& known, NodeId server, LocalTime ask_at) {
    const std::optional<PathStatus>& parent = known.summary->parent;
    if (known.suspicion || !parent || node_id(parent->name) != server) return;
    known.suspicion = Suspicion{here_.now};
    known.ask_at = std::min(known.ask_at, ask_at);
    known.settled_until = kLongAgo;
    if (known.summary->role != Role::kEdge) servers.push_back(node_id(known.summary->name));
  };
  for (const NodeId child : quiet) {
    if (Known* known = find(child)) doubt(*known, witness, here_.now);
  }
  // Nobody is left to speak for the children of a server that is cut off with them. Those that can
  // move to another parent get the time to do so first.
  for (size_t next = 0; next < servers.size();) {
    const NodeId server = servers[next++];
    for (auto& [id, known] : nodes_) doubt(known, server, here_.now + kAgeOfSuspicion);
  }
}

Duration ClusterView::round_trip_from_leader(const Known* node) {
  Duration total{};
  for (size_t depth = 0; depth <= kMaxDepth && node != nullptr && node->summary->parent; ++depth) {
    total += std::clamp<Duration>(node->summary->parent->round_trip, 0s, kSilentAfter);
    node = find(node_id(node->summary->parent->name));
  }
  return total;
}

std::optional<Duration> ClusterView::silent_for(const Known& known) {
  const LocalTime now = here_.now;
  const NodeId id = node_id(carrier_of(known.summary->name));
  // A taker falls silent with its edge.
  if (const Known* edge = is_taker(known.summary->name) ? find(id) : nullptr;
      edge != nullptr && edge->silenced_at > std::max(edge->heard_at, known.heard_at))
    return here_.date - edge->silent_since;
  if (known.suspicion && known.suspicion->first_asked_at &&
      now >= *known.suspicion->first_asked_at + round_trip_from_leader(&known) + kTimeToAnswer) {
    return now - known.suspicion->since + kAgeOfSuspicion;
  }
  const bool hears_it = here_.leads() || id == here_.leader;
  const Duration patience = known.was_heard ? kSilentAfter : kTimeToAppear - known.period;
  if (now < known.heard_at + known.period * (hears_it ? 1 : kLostNews) + patience) return {};
  return now - known.heard_at - (known.was_heard ? known.period : 0s);
}

void ClusterView::fall_silent(Known& known, UtcTime since, bool was_heard) {
  known.silenced_at = here_.now;
  known.silent_since = since;
  keep_last_words(known);
  // A relay that draws nothing may have had no way left to say goodbye.
  const bool was_idle = known.summary->state == NodeState::kIdle;
  set_standing(since, known,
               !was_heard ? Standing::kAbsent
               : was_idle ? Standing::kLeft
                          : Standing::kSilent);
}

void ClusterView::note_key(const Certificate& key) {
  if (expiring_.size() >= kMaxViewedNodes) return;
  expiring_[key.name] = std::max(expiring_[key.name], {key.expires, here_.now});
}

void ClusterView::hear_leader() {
  Known* leader = find(here_.leader.value());
  if (leader != nullptr && leader->standing == Standing::kAnswering) leader->heard_at = here_.now;
}

void ClusterView::take_silence(const Silence& silence) {
  if (!nodes_.contains(silence.node) || silence.node == here_.self) return;
  Known& known = nodes_.at(silence.node);
  // The leader may never have heard a node that this source has.
  const bool is_up_to_date =
      !known.was_heard || here_.now > known.heard_at + known.period + kSilentAfter ||
      (silence.boot == known.boot.id && silence.sequence >= known.boot.sequence);
  if (known.standing != Standing::kAnswering || !is_up_to_date) return;
  if (silence.farewell) {
    NodeSummary summary = *known.summary;
    summary.farewell = silence.farewell;
    known.growing.reset();
    take_summary(known, std::move(summary));
  } else {
    fall_silent(known, std::max(UtcTime{}, std::min(silence.since, here_.date)),
                known.was_heard || silence.sequence > 0);
  }
}

std::optional<Receipt> ClusterView::Known::ask(LocalTime now) {
  const bool answers = standing == Standing::kAnswering;
  if (!was_heard || now < ask_at || (!answers && now >= silenced_at + kAskSilentFor)) return {};
  ask_at = now + (answers ? kAskEvery : kAskSilentEvery);
  if (suspicion && !suspicion->first_asked_at) suspicion->first_asked_at = now;
  return Receipt{.node = node_id(summary->name),
                 .boot = boot.id,
                 .request = owes_entries ? Request::kEntries : Request::kReport};
}

void ClusterView::review_standing(Known& known) {
  const Roll& roll = here_.roll;
  const NodeSummary& node = *known.summary;
  const bool may_rekey =
      known.is_planned && known.kept_key_under != roll.plan_stamp() && !is_left_revoked(roll, node);
  if (roll.has_revoked(node, may_rekey)) {
    // It will never be heard again.
    keep_last_words(known);
    set_standing(here_.date, known, Standing::kRevoked);
  } else if (node.role == Role::kEdge && !roll.allows(node.name, here_.feed, roll.today)) {
    set_standing(here_.date, known, Standing::kNoRight);
  } else if (is_excluded(known.standing)) {
    // What it last said is from before it was sent away, so it is starting until it says more.
    NodeSummary summary = *known.summary;
    summary.state = NodeState::kStarting;
    summary.farewell.reset();
    known.told_until.reset();
    known.standing = Standing::kAnswering;
    take_summary(known, std::move(summary));
  } else if (known.standing != Standing::kAnswering) {
    if (known.is_retired) set_standing(here_.date, known, Standing::kLeft);
    // A new plan may take a moment longer to get here than to the host that it sends away.
    if (known.is_planned && known.standing == Standing::kLeft &&
        here_.now > known.heard_at + kTimeToAppear) {
      set_standing(here_.date, known, Standing::kAbsent);
    }
  } else if (const auto silence = silent_for(known)) {
    fall_silent(known, here_.date - *silence, known.was_heard);
  }
}

Entry& ClusterView::record(std::string_view kind) {
  return findings_.decided.emplace_back(Entry{.kind = std::string(kind),
                                              .from = here_.date,
                                              .to = here_.date,
                                              .dating = here_.dating,
                                              .untold = here_.latency,
                                              .decided = here_.place_in_log()});
}

void ClusterView::record_terms(Known& known, bool even_if_repeated) {
  const NodeSummary& node = *known.summary;
  if (node.role != Role::kEdge || !here_.has_date()) return;
  const bool is_revoked = known.standing == Standing::kRevoked;
  Terms terms{is_revoked || known.has_left() ? "" : node.site(), node.key_issued};
  const bool is_same_edge =
      known.terms && known.terms->site == terms.site && known.terms->key == terms.key;
  // An entry has room for only the next periods.
  const bool runs_out = known.terms && known.terms->periods.size() == kMaxPeriods &&
                        known.terms->periods[kMaxPeriods / 2].from < here_.date;
  if (is_same_edge && !has_new_rights_ && !even_if_repeated && !runs_out) return;
  if (!terms.site.empty()) terms.periods = here_.periods_of(node.name, kLeavesEarly);
  const std::optional<Terms> before = std::exchange(known.terms, terms);
  if (before == terms && !even_if_repeated) return;
  Entry& entry = record(kTermsEntry);
  entry.subject = node.name;
  entry.is_planned = known.is_planned;
  entry.is_repeated = before == terms;
  std::tie(entry.message, entry.issued, entry.periods) =
      std::tie(terms.site, terms.key, terms.periods);
  // A revoked edge is cut off just now, and plays the frames that it holds (zero is "not known").
  // But one whose key has only just been read from the record was owed nothing meanwhile.
  if (is_revoked && before)
    entry.from -= known.key_guessed_at ? here_.feed_now() - *known.key_guessed_at : 1us;
  // It never hears of a withdrawal that comes with its revocation.
  const bool was_owed = before && std::ranges::any_of(before->periods, [&](const Span& period) {
                          return period.from <= here_.date && here_.date < period.to;
                        });
  if (is_revoked && (was_owed || here_.roll.allows(node.name, here_.feed, here_.date)))
    entry.untold = 1us;
  const bool is_guess = !is_revoked && node.key_issued == UtcTime{} && here_.roll.has_revoked(node);
  known.key_guessed_at = is_guess ? std::optional(here_.feed_now() + 10us) : std::nullopt;
}

// A goodbye is said once, and another source may have been out of touch just then.
void ClusterView::tell_silence(const Known& known, bool even_if_old) {
  const std::optional<Farewell> farewell =
      is_excluded(known.standing) ? std::nullopt : known.summary->farewell;
  const bool is_new = here_.now < known.silenced_at + kTimeToAnswer;
  if ((known.silenced_at > known.heard_at || farewell) && (is_new || even_if_old)) {
    findings_.silences.push_back({node_id(known.summary->name), known.boot.id, known.boot.sequence,
                                  known.silent_since, farewell});
  }
}

void ClusterView::catch_up() {
  if (!catch_up_.is_due(here_)) return;
  CatchUp::Edges edges;
  for (const auto& [id, known] : nodes_) {
    const NodeSummary& node = *known.summary;
    if (node.role != Role::kEdge) continue;
    CatchUp::Edge& edge = edges[node.name] = {known.has_left() ? "" : node.site(), node.key_issued};
    if (known.standing == Standing::kRevoked && here_.roll.has_revoked(node))
      edge.revoked_at = here_.roll.revocations->at(node_id(key_name(node.name)));
  }
  catch_up_.record(here_, edges, matches_, findings_.decided);
}

void ClusterView::follow_matches() {
  if (!here_.roll.plan || !here_.has_date()) return;
  if (here_.leads()) matches_.follow(here_, findings_.decided);
  const Rights::Match* newest = nullptr;
  for (const Rights::Match& match : here_.roll.plan->matches) {
    const UtcTime from = match.period.from;
    if (from > here_.date || std::ranges::count(match.feeds, here_.feed) == 0) continue;
    if (newest == nullptr || from > newest->period.from) newest = &match;
  }
  match_ = newest != nullptr ? decltype(match_)({newest->name, newest->period.from}) : std::nullopt;
  account_.set_match_start(match_ ? match_->second : UtcTime{});
}

// Frame numbers pass over the time until the feed is opened again, as if its source had died.
void ClusterView::tell_if_dropped() {
  const auto carries_on = [](const auto& node) {
    const Known& known = node.second;
    return known.summary->role == Role::kSource &&
           (known.is_planned || (known.standing == Standing::kAnswering && !known.is_retired));
  };
  if (!here_.is_leaving || here_.role != Role::kSource) return;
  // The leader's word comes too late for a standby's record, and the leader may have been
  // revoked.
  const bool knows = here_.leads() || is_out_of_plan(here_.roll.plan.get(), here_.feed);
  if (knows && here_.has_date() && std::ranges::none_of(nodes_, carries_on)) record(kDroppedEntry);
}

// A relay that draws nothing has no way to report, but it greets every source each second.
void ClusterView::watch_spare_relays(LinkedRelays relays) {
  if (here_.roll.plan) {
    for (const Rights::Host& host : here_.roll.plan->hosts) {
      if (host.role == Role::kRelay) relays.try_emplace(host.name, LinkedRelay{host.region});
    }
  }
  for (const auto& [name, relay] : relays) {
    const bool is_quiet = here_.now > std::max(relay.last_heard, thawed_at_) + kSpareSilentAfter;
    Known* known = find(node_id(name));
    if (is_quiet && (known == nullptr || known->standing == Standing::kLeft)) {
      known = find_or_add({name, relay.region, "", Role::kRelay, NodeState::kIdle});
      if (known == nullptr) continue;
      known->is_silent_spare = true;
      const bool was_linked = relay.last_heard != kLongAgo;
      set_standing(here_.date - (here_.now - (was_linked ? relay.last_heard : thawed_at_)), *known,
                   was_linked ? Standing::kSilent : Standing::kAbsent);
    } else if (!is_quiet && known != nullptr && std::exchange(known->is_silent_spare, false) &&
               is_unheard(known->standing)) {
      set_standing(here_.date, *known, Standing::kLeft);
    }
  }
}

void ClusterView::review(Known& known, bool repeats_terms, bool tells_all) {
  review_standing(known);
  if (here_.leads()) {
    record_terms(known, repeats_terms);
    tell_silence(known, tells_all);
    if (const auto request =
            findings_.requests.size() < kMaxAsksAtOnce ? known.ask(here_.now) : std::nullopt)
      findings_.requests.emplace_back(node_id(carrier_of(known.summary->name)), *request);
  }
  known.settled_until = end_of_rest(known);
}

// Only an edge that answers rests, and only while its report is not overdue and its right goes on.
LocalTime ClusterView::end_of_rest(const Known& known) const {
  const NodeSummary& node = *known.summary;
  if (node.role != Role::kEdge || known.standing != Standing::kAnswering || !known.was_heard ||
      known.suspicion || known.silenced_at > known.heard_at || is_taker(node.name) ||
      !here_.has_date() ||
      !here_.roll.allows(node.name, here_.feed, here_.roll.today + kLongestRest + kStepOfDate))
    return kLongAgo;
  return std::min(here_.now + kLongestRest,
                  here_.leads() ? known.ask_at : known.heard_at + (kLostNews * known.period));
}

ClusterView::Findings ClusterView::end_turn() {
  const LocalTime now = here_.now;
  if (here_.role == Role::kSource && here_.has_date() && !std::exchange(has_started_, true)) {
    mark(nodes_.at(here_.self), here_.date, kStartedEpisode);
  }
  const bool repeats_terms = now >= repeat_terms_at_;
  if (repeats_terms) repeat_terms_at_ = now + kRepeatTermsEvery;
  const bool tells_all = all_silences_.allow(now);
  const auto forget_if_old = [&](const auto& node) {
    const bool is_forgotten = now - node.second.heard_at > kForgetAfter && !node.second.is_planned;
    if (is_forgotten) leave_site(*node.second.summary);
    return is_forgotten;
  };
  if (tells_all) std::erase_if(nodes_, forget_if_old);
  for (auto& [id, known] : nodes_) {
    if (reviews_all_ || repeats_terms || now >= known.settled_until)
      review(known, repeats_terms, tells_all);
  }
  std::erase_if(expiring_,
                [now](const auto& key) { return now > key.second.second + kExpiryToldFor; });
  // A source that has restarted cannot name those whom the plan dropped while it was down.
  if (repeats_terms && here_.leads() && here_.has_date() && here_.roll.lists_hosts())
    record(kRollCallEntry);
  catch_up();
  follow_matches();
  tell_if_dropped();
  return std::exchange(findings_, {});
}

// It stays known, since its last entries may still come, and its terms go on record.
bool ClusterView::is_removed(const Known& known) const {
  const NodeSummary& node = *known.summary;
  if (node.role != Role::kEdge || known.is_planned || is_expected_to_play(known.standing))
    return false;
  // After a restart, only other sources' entries name one that the plan dropped before.
  return known.is_retired || (here_.roll.lists_hosts() && !known.was_heard) ||
         (is_taker(node.name) && known.standing == Standing::kLeft);
}

ClusterSnapshot ClusterView::snapshot() {
  account_.add_up();
  ClusterSnapshot snapshot{.counted_since = account_.since(), .match = match_};
  std::map<std::string, std::vector<size_t>> hosts;
  for (const auto& [id, known] : nodes_) {
    if (is_removed(known)) continue;
    const NodeSummary& node = *known.summary;
    if (node.role == Role::kEdge) hosts[node.site()].push_back(snapshot.nodes.size());
    snapshot.nodes.push_back(
        {known.summary, known.standing, here_.now - known.heard_at,
         node.key_shared || here_.now < known.key_shared_until, known.history,
         node.role == Role::kEdge ? account_.of_host(node.site(), node.name) : FrameTally{},
         known.was_heard});
    if (node.role == Role::kEdge && known.stands_by && is_only_standing_by(node.site())) {
      const auto idle = std::make_shared<NodeSummary>(node);
      idle->delivers_nothing = true;
      snapshot.nodes.back().summary = idle;
    }
  }
  for (const auto& [name, key] : expiring_) {
    const Known* known = find(node_id(name));
    if (known == nullptr || known->standing != Standing::kAnswering || !known->was_heard)
      snapshot.other_expiring_keys[name] = key.first;
  }
  for (auto& [name, its_hosts] : hosts)
    snapshot.sites.push_back({name, std::move(its_hosts), account_.of_site(name)});
  return snapshot;
}

}  // namespace lockstep
