#include "core/clock/solver.h"

#include <algorithm>

#include "core/clock/statistics.h"

namespace lockstep {
namespace {

constexpr size_t kMostMembers = 16384;
constexpr Duration kSlice = 200us;
constexpr Duration kBetweenSlices = 1ms;
constexpr Duration kCostOfSigning = 40us;

/// A silent member's links stay in the mesh, with fading weight, so that nobody else moves.
constexpr Duration kSolveSilentFor = 120s;
constexpr Duration kRememberFor = 1h;
/// A mapping further than this from the source's is of no use even as a first guess.
constexpr Duration kFarthestMapping = 60s;

/// A crowd that starts together is settled together, once no more of it is turning up.
constexpr Duration kQuiet = 800ms;
/// After this long a member is settled on whatever links it has.
constexpr Duration kPatience = 3500ms;

// Feed time follows the source's oscillator, unless that would drag the locked nodes further than
// this in one round. Then it is the source that is wrong: it has restarted, or its rate has moved.
constexpr Duration kMostDrag = 200us;
constexpr double kMostRateDrag = 1e-6;
constexpr size_t kLeastToOutvoteSource = 3;

}  // namespace

Solver::Solver(NodeId self, const Line& own_mapping, std::uint64_t seed, Deliver deliver)
    : self_(self), own_mapping_(own_mapping), random_(seed), deliver_(std::move(deliver)) {}

Duration Solver::report_every() const { return std::max<Duration>(1s, 2ms * std::ssize(members_)); }

Duration Solver::shortest_round() const {
  return std::max<Duration>(200ms, 400us * std::ssize(members_));
}

void Solver::handle_report(LocalTime now, const Sender& sender, ClockReport report,
                           std::uint64_t fingerprint) {
  const FeedTime claimed = report.mapping.feed_time(report.mapping.at);
  if (abs(claimed - own_mapping_.feed_time(now)) > kFarthestMapping) return;
  if (members_.size() >= kMostMembers && !members_.contains(sender.id)) return;
  const auto [entry, is_new] = members_.try_emplace(sender.id);
  if (is_new) last_newcomer_ = now;

  const Duration wait = report.locked && !is_new ? report_every() : shortest_round();
  next_round_ = std::min(next_round_, round_began_ + wait);
  next_wake_ = std::min(next_wake_, std::max(now, next_round_));
  entry->second.sender = sender;
  entry->second.waiting = {std::move(report), fingerprint, now};
}

void Solver::advance(LocalTime now) {
  if (now < next_wake_) return;
  now_ = now;
  if (!round_ && now >= next_round_) {
    round_began_ = now;
    next_round_ = kNever;
    round_.emplace(round());
  }
  if (Duration budget = kSlice; round_ && round_->run(budget)) round_.reset();
  next_wake_ = round_ ? now + kBetweenSlices : next_round_;
}

Work Solver::round() {
  co_yield take_in_reports();
  const auto own = members_.find(self_);
  if (own == members_.end() || !own->second.index) co_return;
  const std::uint32_t root = *own->second.index;
  adopt_corrections();
  co_yield 100ns * std::ssize(solved_);
  co_yield build_mesh();
  co_yield mesh_.solve(own_mapping_.feed_time(now_), root);
  consult_dates();
  co_yield 100ns * std::ssize(solved_);
  co_yield answer_all();
}

Work Solver::take_in_reports() {
  solved_.clear();
  std::erase_if(members_, [&](const auto& entry) {
    return !entry.second.waiting && now_ - entry.second.latest.at > kRememberFor;
  });
  for (auto& [id, member] : members_) {
    if (member.waiting) {
      const bool new_era = member.waiting->report.era != member.report().era;
      if (new_era || member.waiting->at - member.latest.at > kSolveSilentFor / 4) {
        member.era_seen = member.waiting->at;
        for (Member::Match& match : member.matches) match.confirmed = now_;
      }
      member.latest = *std::exchange(member.waiting, std::nullopt);
      member.answered = false;
    }
    member.index.reset();
    member.measured_by = 0;
    if (now_ - member.latest.at <= kSolveSilentFor) {
      member.index = solved_.size();
      solved_.push_back(&member);
    }
    co_yield 400ns;
  }
  for (const Member* member : solved_) {
    for (const Member::Match& match : member->matches) {
      if (const auto peer = members_.find(match.peer); peer != members_.end()) {
        ++peer->second.measured_by;
      }
    }
    co_yield 1us;
  }
}

void Solver::adopt_corrections() {
  std::map<std::string, std::vector<Duration>> held;
  for (const Member* member : solved_) {
    const ClockReport& report = member->report();
    if (report.locked) held[report.region].push_back(report.region_correction);
  }
  std::erase_if(corrections_, [&](const auto& entry) { return !held.contains(entry.first); });
  for (const auto& [region, values] : held) {
    const Duration correction = median_of(values);
    if (correction != 0ns && values.size() >= 2) corrections_.try_emplace(region, correction);
  }
}

Work Solver::build_mesh() {
  mesh_.nodes.clear();
  mesh_.links.clear();
  mesh_.links.reserve(solved_.size() * ClockReport::kMostLinks);
  std::map<std::string_view, std::uint32_t> regions;
  for (const Member* member : solved_) {
    const ClockReport& report = member->report();
    Line guess = report.mapping;
    guess.offset += correction_of(corrections_, report.region);
    const auto region = regions.try_emplace(report.region, regions.size()).first->second;
    mesh_.nodes.push_back({.mapping = guess, .region = region});

    const auto from = static_cast<std::uint32_t>(mesh_.nodes.size() - 1);
    const auto first = std::ssize(mesh_.links);
    for (const LinkReport& link : report.links) {
      const auto peer = members_.find(link.peer);
      if (peer == members_.end() || peer->second.report().era != link.peer_era) continue;
      const std::uint32_t to = peer->second.index.value_or(from);
      const auto listed = std::span(mesh_.links).subspan(first);
      if (to != from && std::ranges::find(listed, to, &Mesh::Link::to) == listed.end()) {
        mesh_.links.push_back({from, to, report.mapping.at, link});
      }
    }
    co_yield 200ns * (1 + std::ssize(report.links));
  }
}

bool Solver::is_connected(const Member& member) const {
  const Mesh::Node& node = mesh_.nodes[member.index.value_or(0)];
  return node.guaranteed_error < kForever && node.mapping.plausible();
}

void Solver::consult_dates() {
  std::vector<DateWitness> witnesses;
  std::vector<size_t> places;
  for (size_t index = 0; index < solved_.size(); ++index) {
    const Member& member = *solved_[index];
    const auto& date = member.report().date;
    if (!date || !is_connected(member) || now_ - member.latest.at > 3 * report_every()) continue;
    const Mesh::Node& node = mesh_.nodes[index];
    const LocalTime at = member.report().mapping.at;
    places.push_back(index);
    witnesses.push_back({.region = member.report().region,
                         .lead = node.mapping.offset_at(at) - date->date.offset_at(at),
                         .lead_rate = date->rate_is_known
                                          ? std::optional(node.mapping.rate - date->date.rate)
                                          : std::nullopt,
                         .rate_noise = node.rate_noise,
                         .guaranteed_error = node.guaranteed_error,
                         .suspect = date->suspect});
  }
  correct_regions(witnesses, corrections_);
  verdicts_.assign(solved_.size(), DateVerdict::kUnused);
  for (size_t at = 0; at < places.size(); ++at) verdicts_[places[at]] = witnesses[at].verdict;
}

Line Solver::corrected(const Member& member) const {
  Line mapping = mesh_.nodes[member.index.value_or(0)].mapping;
  mapping.offset -= correction_of(corrections_, member.report().region);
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
        now_ - member->latest.at > 3 * report_every()) {
      continue;
    }
    const Shift shift = shift_to(*member, member->report().mapping);
    offsets.push_back(shift.offset);
    rates.push_back(shift.rate);
  }
  const Shift own = shift_to(members_.at(self_), own_mapping_);
  if (offsets.size() < kLeastToOutvoteSource) return own;
  const Duration offset = median_of(std::move(offsets));
  const double rate = median_of(std::move(rates));
  return {std::clamp(own.offset, offset - kMostDrag, offset + kMostDrag),
          std::clamp(own.rate, rate - kMostRateDrag, rate + kMostRateDrag)};
}

bool Solver::is_ready(const Member& member) const {
  size_t live = 0;
  size_t known = 0;
  size_t to_edges = 0;
  for (const LinkReport& link : member.report().links) {
    if (!link.live) continue;
    ++live;
    const auto peer = members_.find(link.peer);
    if (peer == members_.end() || !peer->second.index) continue;
    ++known;
    to_edges += peer->second.sender.role == Role::kEdge ? 1 : 0;
  }
  // While two sources lead, each sees a part of the mesh, and a locked node is better left alone.
  if (member.report().locked && 3 * known < 2 * live) return false;
  return now_ - member.era_seen >= kPatience ||
         (now_ - last_newcomer_ >= kQuiet && 3 * to_edges >= 2 * member.matches.size());
}

Work Solver::answer_all() {
  const Shift shift = anchor();
  const Duration own_correction = correction_of(corrections_, members_.at(self_).report().region);
  std::vector<Member*> present;
  std::ranges::copy_if(solved_, std::back_inserter(present), [&](const Member* member) {
    return now_ - member->latest.at <= 3 * report_every();
  });
  Matchmaker matchmaker(members_, present, random_);
  co_yield 300ns * std::ssize(solved_);

  for (size_t index = 0; index < solved_.size(); ++index) {
    Member& member = *solved_[index];
    if (std::exchange(member.answered, true)) continue;
    Solution solution{member.sender.id, member.latest.fingerprint, report_every()};

    // A node keeps an earlier leader's matches until this one has had time to hear from them.
    const bool may_rematch = member.report().roster == name_of({}) || !member.report().locked ||
                             now_ - member.era_seen >= 2 * kPatience;
    matchmaker.review(now_, member, may_rematch);
    if (Roster roster = matchmaker.roster_of(member);
        may_rematch && name_of(roster) != member.report().roster) {
      solution.roster = std::move(roster);
    }

    if (is_connected(member) && is_ready(member)) {
      const Mesh::Node& node = mesh_.nodes[index];
      const Duration correction = correction_of(corrections_, member.report().region);
      Line mapping = corrected(member);
      mapping.offset += shift.offset;
      mapping.rate += shift.rate;
      solution.settled = {mapping,
                          correction,
                          node.estimated_error,
                          node.guaranteed_error + abs(correction - own_correction),
                          static_cast<float>(node.rate_noise),
                          verdicts_[index]};
    }
    deliver_(now_, solution);
    co_yield kCostOfSigning;
  }
}

}  // namespace lockstep
