#include "core/clock/solver.h"

#include <algorithm>

#include "core/base/codec.h"
#include "core/clock/statistics.h"

namespace lockstep {
namespace {

constexpr size_t kMostMembers = 16384;
constexpr Duration kSlice = 200us;
// A large set's round has up to a fifth of the time, however seldom the source wakes.
constexpr Duration kSliceForEachMember = 1us;
constexpr int kTimeForEachSlice = 5;
constexpr Duration kLongestSlice = 2ms;
// Until a crowd has locked, and had the solutions that correct its first ones.
constexpr double kShareAtStart = 0.75;
constexpr Duration kLongestSliceAtStart = 5ms;
constexpr Duration kBetweenSlices = 1ms;
constexpr Duration kCostOfSealing = 40us;
constexpr Duration kCostOfRoster = 5us;
constexpr Duration kAnswerArrivesWithin = 500ms;
constexpr size_t kLeastCrowd = 500;

/// A mapping further than this from the source's is of no use even as a first guess.
constexpr Duration kFarthestMapping = 60s;

/// A crowd that starts together is settled together, once no more of it is turning up.
constexpr Duration kQuiet = 800ms;
/// After this long a member is settled on whatever links it has.
constexpr Duration kPatience = 3500ms;
/// One that joins a running feed costs frames as it waits, and makes do with a few links sooner.
constexpr size_t kFewLinks = 3;

// Feed time follows the source's oscillator, unless that would drag the locked nodes further than
// this in one round. Then it is the source that is wrong: it has restarted, or its rate has moved.
constexpr Duration kMostDrag = 200us;
constexpr double kMostRateDrag = 1e-6;
constexpr size_t kLeastToOutvoteSource = 3;

}  // namespace

Solver::Solver(NodeId self, const Line& own_mapping, bool has_founded,
               const KnowsRight& knows_right)
    : self_(self),
      own_mapping_(own_mapping),
      has_founded_(has_founded),
      knows_right_(knows_right) {}

Duration Solver::report_every() const { return std::max<Duration>(1s, 2ms * std::ssize(members_)); }

Duration Solver::shortest_round() const {
  return std::max<Duration>(200ms, (is_starting_ ? 50us : 400us) * std::ssize(members_));
}

bool Solver::is_crowd() const { return members_.size() >= kLeastCrowd; }

bool Solver::is_waiting(const Member& member) const {
  return is_crowd() && !member.report().locked && now_ - member.latest.at < report_every() / 2;
}

void Solver::handle_report(LocalTime now, const Sender& sender, ClockReport report) {
  const FeedTime claimed = report.mapping.feed_time(report.mapping.at);
  if (abs(claimed - own_mapping_.feed_time(now)) > kFarthestMapping) return;
  if (members_.size() >= kMostMembers && !members_.contains(sender.id)) return;
  const auto [entry, is_new] = members_.try_emplace(sender.id);
  if (is_new) last_newcomer_ = now;

  // A crowd's first solutions know its rates only roughly.
  const bool is_young = is_new || (is_crowd() && now < entry->second.era_seen + report_every());
  const Duration wait = report.locked && !is_young ? report_every() : shortest_round();
  next_round_ = std::min(next_round_, round_began_ + wait);
  next_wake_ = std::min(next_wake_, std::max(now, next_round_));
  if (const auto& last = entry->second.settled;
      last && !report.locked && report.era == last->second.era && now < last->first + kPatience &&
      now > last->first + kAnswerArrivesWithin) {
    answers_.emplace_back(sender.id, last->second);
    next_wake_ = now;
  }
  entry->second.sender = sender;
  entry->second.waiting = {std::move(report), now};
}

void Solver::advance(LocalTime now) {
  if (now < next_wake_) return;
  const Duration since_last_slice = round_ ? now - now_ : kBetweenSlices;
  now_ = now;
  if (!round_ && now >= next_round_) {
    round_began_ = now;
    next_round_ = kNever;
    round_.emplace(round());
  }
  const Duration share =
      std::min(since_last_slice / kTimeForEachSlice, kSliceForEachMember * std::ssize(members_));
  Duration budget = std::clamp(share, kSlice, kLongestSlice);
  if (is_starting_)
    budget =
        std::min(from_seconds(kShareAtStart * to_seconds(since_last_slice)), kLongestSliceAtStart);
  if (round_ && round_->run(budget)) round_.reset();
  next_wake_ = round_ ? now + kBetweenSlices : next_round_;
}

Work Solver::round() {
  co_yield take_in_reports();
  const auto own = members_.find(self_);
  if (own == members_.end() || !own->second.index) co_return;
  const std::uint32_t root = *own->second.index;
  if (std::exchange(rosters_cast_, cast_) != cast_) co_yield list_edges();
  co_yield send_rosters();
  recall_corrections();
  co_yield 100ns * std::ssize(solved_);
  co_yield build_mesh();
  co_yield mesh_.solve(own_mapping_.feed_time(now_), root);
  co_yield consult_dates();
  co_yield 100ns * std::ssize(solved_);
  co_yield answer_all();
}

Work Solver::take_in_reports() {
  solved_.clear();
  cast_ = 0;
  std::erase_if(members_, [&](const auto& entry) {
    return !entry.second.waiting && now_ - entry.second.latest.at > kRememberFor;
  });
  for (auto& [id, member] : members_) {
    if (member.waiting) {
      const bool new_era = member.waiting->report.era != member.report().era;
      if (new_era || member.waiting->at - member.latest.at > kFadeFor / 4) {
        member.era_seen = member.waiting->at;
      }
      member.latest = *std::exchange(member.waiting, std::nullopt);
      member.answered = false;
      member.sent_roster.reset();
    }
    member.index.reset();
    if (now_ - member.latest.at <= kFadeFor) {
      member.index = solved_.size();
      solved_.push_back(&member);
      member.is_for_rosters = member.sender.role == Role::kEdge && knows_right_(now_, id);
      cast_ += stable_hash(text_of(encode(id, member.sender.role, member.is_for_rosters,
                                          member.sender.address, member.report().region)));
    }
    co_yield 400ns;
  }
  const auto waits = [this](const Member* member) { return is_waiting(*member); };
  const auto waiting = std::ranges::count_if(solved_, waits);
  if (2 * waiting > std::ssize(solved_)) most_waited_at_ = now_;
  is_starting_ = now_ < most_waited_at_ + report_every() / 2;
}

Work Solver::list_edges() {
  rosters_ = {};
  for (const Member* member : solved_) {
    if (member->is_for_rosters) rosters_.add(member->sender, member->report().region);
  }
  rosters_.sort();
  if (is_crowd()) co_yield 200ns * std::ssize(solved_);
}

Solution Solver::begin_answer(Member& member) {
  const ClockReport& report = member.report();
  Solution solution{report.timeline, report.era, report_every()};
  // A node keeps an earlier leader's roster until this one has had time to hear from everyone.
  const bool may_change =
      report.roster == name_of({}) || !report.locked || now_ - member.era_seen >= 2 * kPatience;
  if (std::exchange(member.roster_cast, cast_) != cast_)
    member.roster = rosters_.of(member.sender, report.region);
  const std::uint32_t name = name_of(member.roster);
  if (may_change && name != report.roster && std::exchange(member.sent_roster, name) != name)
    solution.roster = member.roster;
  return solution;
}

Work Solver::send_rosters() {
  Answers sent;
  for (Member* member : solved_) {
    if (member->answered || !is_waiting(*member)) continue;
    Solution solution = begin_answer(*member);
    co_yield kCostOfRoster;
    if (!solution.roster) continue;
    sent.push_back(answers_.emplace_back(member->sender.id, std::move(solution)));
    co_yield kCostOfSealing;
  }
  co_yield repeat(std::move(sent));
}

Work Solver::repeat(Answers answers) {
  for (auto& answer : answers) {
    answers_.push_back(std::move(answer));
    co_yield kCostOfSealing;
  }
}

void Solver::recall_corrections() {
  std::map<std::string, std::vector<Duration>> held;
  for (const Member* member : solved_) {
    const ClockReport& report = member->report();
    if (report.region_correction) held[report.region].push_back(*report.region_correction);
  }
  std::erase_if(corrections_, [&](const auto& entry) { return !held.contains(entry.first); });
  recalled_.clear();
  for (auto& [region, values] : held) {
    // Where one voice would decide, it is joined by one for no correction.
    if (values.size() % 2 == 0) values.emplace_back();
    if (values.size() > 1) recalled_[region] = median_of(values);
  }
}

// What a node says that it holds is believed of that node. Only a newcomer takes its region's word.
Duration Solver::correction_for(const Member& member) const {
  const ClockReport& report = member.report();
  if (corrections_.contains(report.region)) return corrections_.at(report.region);
  return report.region_correction.value_or(correction_of(recalled_, report.region));
}

bool Solver::is_present(const Member& member) const {
  return now_ - member.latest.at <= 3 * report_every();
}

Work Solver::build_mesh() {
  mesh_.nodes.clear();
  mesh_.links.clear();
  mesh_.links.reserve(solved_.size() * ClockReport::kMostLinks);
  std::map<std::string_view, std::uint32_t> regions;
  for (const Member* member : solved_) {
    const ClockReport& report = member->report();
    Line guess = report.mapping;
    guess.offset += correction_for(*member);
    const auto region = regions.try_emplace(report.region, regions.size()).first->second;
    mesh_.nodes.push_back({.mapping = guess, .region = region, .role = member->sender.role});

    const auto from = static_cast<std::uint32_t>(mesh_.nodes.size() - 1);
    const auto first = std::ssize(mesh_.links);
    for (const LinkReport& link : report.links) {
      const auto peer = members_.find(link.peer);
      if (peer == members_.end() || peer->second.report().era != link.peer_era) continue;
      const std::uint32_t to = peer->second.index.value_or(from);
      const auto listed = std::span(mesh_.links).subspan(first);
      // A link that both ends report counts once, by the end that is surer of it.
      const auto& theirs = peer->second.report().links;
      const auto same = std::ranges::find(theirs, member->sender.id, &LinkReport::peer);
      if (to == from || std::ranges::count(listed, to, &Mesh::Link::to) > 0 ||
          (same != theirs.end() && same->peer_era == report.era && is_present(peer->second) &&
           (!is_present(*member) ||
            std::pair(same->doubt(), to) < std::pair(link.doubt(), from)))) {
        continue;
      }
      mesh_.links.push_back({from, to, report.mapping.at, link});
      mesh_.links.back().report.fresh = link.fresh && is_present(*member);
    }
    co_yield 200ns * (1 + std::ssize(report.links));
  }
}

bool Solver::is_connected(const Member& member) const {
  const Mesh::Node& node = mesh_.nodes[member.index.value_or(0)];
  return node.guaranteed_error < kForever && node.mapping.plausible();
}

// It bounds what the node's date may do to its region, so the others there must vouch for it.
Duration Solver::distance_of_region(size_t index) const {
  const Mesh::Node& node = mesh_.nodes[index];
  std::vector<Duration> distances;
  for (const Mesh::Node& other : mesh_.nodes) {
    if (other.region == node.region && &other != &node && other.guaranteed_error < kForever) {
      distances.push_back(other.guaranteed_error);
    }
  }
  return distances.empty() || node.role == Role::kSource ? node.guaranteed_error
                                                         : median_of(distances);
}

Work Solver::consult_dates() {
  std::vector<TrustedDate> dates;
  std::vector<size_t> places;
  for (size_t index = 0; index < solved_.size(); ++index) {
    const Member& member = *solved_[index];
    const auto& date = member.report().date;
    if (!date || !is_connected(member) || !is_present(member)) continue;
    const Mesh::Node& node = mesh_.nodes[index];
    const LocalTime at = member.report().mapping.at;
    places.push_back(index);
    dates.push_back({.region = member.report().region,
                     .lead = node.mapping.offset_at(at) - date->date.offset_at(at),
                     .lead_rate = date->rate_is_known
                                      ? std::optional(node.mapping.rate - date->date.rate)
                                      : std::nullopt,
                     .rate_noise = node.rate_noise,
                     .guaranteed_error = distance_of_region(index),
                     .suspect = date->suspect});
    co_yield 5ns * std::ssize(solved_);
  }
  correct_regions(dates, recalled_, corrections_);
  verdicts_.assign(solved_.size(), DateVerdict::kUnused);
  for (size_t at = 0; at < places.size(); ++at) verdicts_[places[at]] = dates[at].verdict;
}

Line Solver::corrected(const Member& member) const {
  Line mapping = mesh_.nodes[member.index.value_or(0)].mapping;
  mapping.offset -= correction_for(member);
  return mapping;
}

Solver::Shift Solver::anchor() const {
  const auto shift_to = [this](const Member& member, const Line& held) {
    const Line solved = corrected(member);
    return Shift{held.offset_at(solved.at) - solved.offset, held.rate - solved.rate};
  };
  std::vector<Duration> offsets;
  std::vector<double> rates;
  for (const Member* member : solved_) {
    if (member->sender.id == self_ || !member->report().locked || !is_connected(*member) ||
        !is_present(*member)) {
      continue;
    }
    // One whose links are poor says nothing of where the mesh stands.
    if (mesh_.nodes[member->index.value_or(0)].error > kLockWithin) continue;
    const Shift shift = shift_to(*member, member->report().mapping);
    offsets.push_back(shift.offset);
    rates.push_back(shift.rate);
  }
  const Shift own = shift_to(members_.at(self_), own_mapping_);
  if (offsets.size() < kLeastToOutvoteSource) {
    const Member& self = members_.at(self_);
    const bool has_kept_time = has_founded_ || now_ - self.era_seen > 2 * kPatience;
    if (offsets.empty() || (self.report().locked && has_kept_time)) return own;
    // A source that has just come takes the time from those who kept it. One of two cannot move the
    // other.
    return {std::clamp(own.offset, std::ranges::min(offsets), std::ranges::max(offsets)), own.rate};
  }
  const Duration offset = median_of(std::move(offsets));
  const double rate = median_of(std::move(rates));
  return {std::clamp(own.offset, offset - kMostDrag, offset + kMostDrag),
          std::clamp(own.rate, rate - kMostRateDrag, rate + kMostRateDrag)};
}

bool Solver::is_ready(const Member& member, const Roster& roster) const {
  // One that nothing measures is better off going by its own oscillator, and knowing that it does.
  if (!mesh_.nodes[member.index.value_or(0)].measured) return false;
  size_t live = 0;
  size_t known = 0;
  size_t to_edges = 0;
  for (const LinkReport& link : member.report().links) {
    if (!link.fresh) continue;
    ++live;
    const auto peer = members_.find(link.peer);
    if (peer == members_.end() || !peer->second.index) continue;
    ++known;
    to_edges += peer->second.sender.role == Role::kEdge ? 1 : 0;
  }
  // Only the node itself knows whether its own line may have hidden a queue from its peers.
  if (!member.report().locked && known == 0) return false;
  // A source that is still finding the time must not move those who have kept it.
  if (member.report().locked && !members_.at(self_).report().locked) return false;
  // While two sources lead, each sees a part of the mesh, and a locked node is better left alone.
  if (member.report().locked && 3 * known < 2 * live) return false;
  const bool on_air = member.era_seen - members_.at(self_).era_seen > 2 * kPatience;
  // One that was locked before this source led has all the links that it will get.
  const bool complete = member.report().locked ? known == live : 3 * to_edges >= 2 * roster.size();
  return now_ - member.era_seen >= (on_air && known >= kFewLinks ? kQuiet * 3 / 4 : kPatience) ||
         (now_ - std::max(last_newcomer_, member.era_seen) >= kQuiet && complete);
}

Work Solver::answer_all() {
  const Shift shift = anchor();
  const Duration own_correction = correction_for(members_.at(self_));
  co_yield 300ns * std::ssize(solved_);

  Answers to_repeat;
  for (std::uint32_t index = 0; index < solved_.size(); ++index) {
    Member& member = *solved_[index];
    if (std::exchange(member.answered, true)) continue;
    Solution solution = begin_answer(member);
    if (is_connected(member) && is_ready(member, member.roster)) {
      const Mesh::Node& node = mesh_.nodes[index];
      const Duration correction = correction_for(member);
      Line mapping = corrected(member);
      mapping.offset += shift.offset;
      mapping.rate += shift.rate;
      const Measurement measured{
          mapping, std::min(node.error, kUnknownError), std::min(node.unevenness, kUnknownError),
          node.guaranteed_error + abs(correction - own_correction), 3 * node.rate_noise};
      solution.settled = {measured, correction, node.paths_disagree, verdicts_[index],
                          node.shared_error};
    }
    if (is_waiting(member) && !solution.settled && !solution.roster && !member.roster.empty()) {
      member.answered = false;
      next_round_ = std::min(next_round_, round_began_ + shortest_round());
      co_yield kCostOfRoster;
      continue;
    }
    if (solution.plausible()) {
      if (is_waiting(member) && solution.settled) member.settled = {now_, solution};
      answers_.emplace_back(member.sender.id, std::move(solution));
      if (is_waiting(member)) to_repeat.push_back(answers_.back());
    }
    // The more answers there are, the thinner they are spread, since the feed shares their uplink.
    co_yield kCostOfSealing + (is_starting_ ? 0ns : 10ns * std::ssize(solved_));
  }
  co_yield repeat(std::move(to_repeat));
}

}  // namespace lockstep
