#include "core/tree/upstream.h"

#include <fmt/core.h>

#include "core/tree/asking.h"
#include "core/tree/choice.h"
#include "core/tree/receiving.h"
namespace lockstep {
namespace {

/// For an edge to verify a frame, or a relay to pass a symbol on.
constexpr Duration kHandlingTime = 5ms;
constexpr Duration kTrialMargin = 150ms;
constexpr Duration kSettledAfter = 1500ms;
/// A server stops a second after it was last asked.
constexpr Duration kLongestAnswer = 2s;
constexpr Duration kDoubt = 3s;
/// Several probes of a node in trouble, on top of the round trip.
constexpr Duration kUnanswered = 250ms;
/// More than a source costs an edge, and less than one that has just refused it.
constexpr Duration kGivenUp = 10s;
/// Long enough to have tried another parent.
constexpr Duration kLongestDireSpell = 2s;
constexpr Duration kDireSpellEnds = 2s;
constexpr double kOverloaded = 0.35;
constexpr Duration kWorthMoving = 35ms;

/// Below a source that follows, one cut between the two sources would starve every relay.
bool has_succeeded(const Candidate& leader, const Candidate& parent) {
  return leader.leads() && parent.role == Role::kSource && !parent.leads();
}

}  // namespace

Upstream::Upstream(TreeContext& context, Scout& scout, const Directory& directory,
                   const FreezeWatch& freezes)
    : context_(context),
      scout_(scout),
      directory_(directory),
      freezes_(freezes),
      health_(context),
      standby_choice_(context),
      contact_(context, scout),
      rescue_(context),
      downlink_(context) {}

void Upstream::handle_feed_message(LocalTime now, NodeId from, ByteView message) {
  Candidate* server = parent_ != nullptr && parent_->id == from ? parent_ : scout_.find(from);
  if (server == nullptr || context_.leading) return;
  // Or any relay that this node merely measures could spoil every frame.
  const bool was_asked = now < server->feedback_at + kLongestAnswer;
  const bool is_trusted =
      now >= server->distrusted_until && (server->use == Use::kParent || now >= in_doubt_until_);
  receive_from(now, context_, *server, server == parent_ || (was_asked && is_trusted), message);
}

void Upstream::frame_rejected(LocalTime now, NodeId supplier) {
  if (Candidate* server = scout_.find(supplier)) distrust(now, *server);
  in_doubt_until_ = kLongAgo;
}

void Upstream::frame_spoiled(LocalTime now) { in_doubt_until_ = now + kDoubt; }

void Upstream::handle_offer(LocalTime now, Candidate& from) {
  if (&from == parent_ && from.offer.siblings && !fault_.urgent) {
    standby_choice_.review(now, scout_.candidates(), from, demand_, &*from.offer.siblings);
    assign_uses();
  }
  if (!trial_ || &from != trial_->server) return;
  // It may have left before the release that ended an earlier trial arrived.
  if (now < from.released_at + from.path.round_trip()) return;
  if (from.offer.standing == Standing::kServed && !from.runs_through(context_.self)) {
    promote_trial(now);
  } else if (from.offer.standing == Standing::kRefused) {
    from.failed_at = now;
    end_trial(now);
  }
}

void Upstream::tick(LocalTime now, const Demand& children) {
  if (freezes_.last(now).ended == now) health_.reset(now);
  demand_ = {children.need + kHandlingTime, children.wish + kHandlingTime};
  if (const Candidate* other = fallback(now);
      other != nullptr && !(context_.is_server() && parent_->leads())) {
    const Duration reserve = kFailoverTime + other->path.round_trip();
    // A relay's edges have their own standbys, so one reserve serves for both.
    demand_.wish = std::max(demand_.wish, demand_.need + reserve);
  }

  if (context_.leading) {
    end_trial(now);
    let_go(now);
    if (parent_ != nullptr) send_release(now, context_, *std::exchange(parent_, nullptr));
    standby_choice_.forget();
    fault_ = {};
  } else if (context_.feed.record() != nullptr) {
    review_parent(now);
    ask(now);
  }

  const bool is_troubled =
      !context_.leading && (parent_ == nullptr || fault_.urgent || health_.is_dry(now, *parent_));
  troubled_since_ = is_troubled ? std::optional(troubled_since_.value_or(now)) : std::nullopt;
  assign_uses();
  scout_.explore(now, is_troubled);
  probe(now);
  contact_.watch(now, {parent_, standby(), is_healthy(), troubled_since_});
}

Candidate* Upstream::fallback(LocalTime now) const {
  if (standby() != nullptr || parent_ == nullptr) return standby_choice_.standby();
  for (auto& [id, candidate] : scout_.candidates()) {
    if (&candidate != parent_ && candidate.leads() && can_feed(now, context_, candidate)) {
      return &candidate;
    }
  }
  return nullptr;
}

void Upstream::review_parent(LocalTime now) {
  fault_ = parent_ != nullptr ? health_.judge(now, *parent_, scout_.candidates())
                              : Fault{"first parent", true};
  const bool is_on_offer = std::ranges::any_of(scout_.candidates(), [&](const auto& entry) {
    return can_feed(now, context_, entry.second) && now < entry.second.answered_at + 500ms;
  });
  deprived_since_ =
      (fault_.urgent || fault_.dire) && is_on_offer ? std::min(deprived_since_, now) : kNever;
  healthy_since_ = fault_.urgent || fault_.dire ? kNever : std::min(healthy_since_, now);

  if (fault_.dire) {
    if (now > dire_at_ + kDireSpellEnds) dire_since_ = now;
    dire_at_ = now;
  }

  if (leaving_ && now >= leaving_->release_at) let_go(now);
  review_trial(now);

  if (parent_ != nullptr && !fault_.urgent) {
    standby_choice_.review(now, scout_.candidates(), *parent_, demand_, nullptr);
  }
  if (trial_) return;
  if (!fault_) {
    consider_better_parent(now);
  } else if (Candidate* replacement = best_replacement(now)) {
    trial_ = {replacement, fault_, now};
  }
}

void Upstream::review_trial(LocalTime now) {
  if (!trial_) return;
  if (now > trial_->started_at + trial_->server->path.round_trip() + kTrialMargin) {
    trial_->server->failed_at = now;
    end_trial(now);
  } else if (trial_->cause.urgent && !fault_ && !has_succeeded(*trial_->server, *parent_)) {
    end_trial(now);
  } else if (is_given_up(now, *trial_->server)) {
    const Candidate* best = best_replacement(now);
    if (best != nullptr && !is_silent(now, *best)) end_trial(now);
  }
}

bool Upstream::is_silent(LocalTime now, const Candidate& other) const {
  return troubled_since_ && now > std::max(*troubled_since_, other.answered_at) +
                                      other.path.round_trip() + kUnanswered;
}

bool Upstream::is_given_up(LocalTime now, const Candidate& other) const {
  return !context_.is_server() && parent_ != nullptr && other.role == Role::kRelay &&
         is_silent(now, other) && insists(now);
}

bool Upstream::insists(LocalTime now) const {
  // A first choice can wait for the relays to come up; a running feed cannot.
  const Duration wait = parent_ != nullptr ? 0ms : 1200ms;
  const bool has_no_relays = directory_.relay_count() == 0 && directory_.version() != FeedTime{};
  const bool others_have_room = std::ranges::any_of(scout_.candidates(), [&](const auto& entry) {
    const Candidate& other = entry.second;
    return &other != parent_ && other.role == Role::kRelay && can_feed(now, context_, other) &&
           other.offer.load_percent <= 100 && now > other.failed_at + 1s && !is_silent(now, other);
  });
  return now >= deprived_since_ + (has_no_relays ? 0ms : wait) && !others_have_room;
}

bool Upstream::blames_own_link(LocalTime now) const {
  return now < dire_at_ + kDireSpellEnds && dire_at_ > dire_since_ + kLongestDireSpell;
}

bool Upstream::may_use(LocalTime now, const Candidate& candidate) const {
  // When the parent is no better, the server whose offence is older gets another chance.
  const bool is_lesser_evil = fault_.urgent && now > candidate.rejected_at + 1s &&
                              (parent_ == nullptr || candidate.rejected_at < parent_->rejected_at ||
                               now > deprived_since_ + 1s);
  if (&candidate == parent_ || !can_feed(now, context_, candidate) ||
      (now < candidate.distrusted_until && !is_lesser_evil) || now < candidate.failed_at + 100ms) {
    return false;
  }
  if (!fault_.urgent) return may_choose(now, candidate);
  if (fault_.needs_newer && !ParentHealth::is_ahead(candidate, *parent_) &&
      !(candidate.role == Role::kSource && parent_->role == Role::kSource)) {
    return false;
  }
  return candidate.offer.spare > 0 || insists(now);
}

bool Upstream::may_choose(LocalTime now, const Candidate& candidate) const {
  const Policy& policy = context_.policy;
  const bool has_room =
      candidate.offer.spare > 0 || (candidate.role == Role::kSource && insists(now));
  if (!has_room || policy.bans(candidate.id)) return false;
  if (is_in_time(context_, *parent_, demand_, 0) && !is_in_time(context_, candidate, demand_, 0)) {
    return false;
  }
  if (parent_->offer.standing == Standing::kAskedToLeave) return true;
  // A relay that has just left the same lossy parent is not settled yet, but is far the better.
  // Relays do wait: two below one lossy source would turn to each other.
  const bool cannot_wait =
      !context_.is_server() && fault_.dire && parent_->arrivals.recent_loss() > kOverloaded;
  if (!(candidate.offer.settled || cannot_wait) || candidate.path.answers() < 3) return false;
  // The operator outranks this node's own memory, but for a relay that has only just failed.
  if (policy.bans(parent_->id) || policy.pinned_to == candidate.id) {
    return now >= std::min(candidate.shunned_until, candidate.failed_at + 10s);
  }
  if (fault_.dire && !blames_own_link(now) && now > candidate.failed_at + kLongestDireSpell)
    return true;
  return now >= candidate.shunned_until && (fault_ || now >= candidate.passed_over_until);
}

Candidate* Upstream::best_replacement(LocalTime now) const {
  Candidate* best = nullptr;
  Duration best_cost = kForever;
  bool near_relay_is_starting = false;
  for (auto& [id, candidate] : scout_.candidates()) {
    near_relay_is_starting |= candidate.role == Role::kRelay && !candidate.offer.ready &&
                              candidate.region == context_.region &&
                              now < candidate.answered_at + 500ms;
    if (!may_use(now, candidate)) continue;
    Duration cost = parent_ != nullptr ? cost_as_standby(context_, candidate, *parent_, demand_)
                                       : cost_as_parent(context_, candidate);
    if (&candidate == standby()) cost -= 1s;
    if (candidate.offer.spare == 0) cost += 2s;
    if (is_given_up(now, candidate)) cost += kGivenUp;
    if (now < candidate.distrusted_until) cost += 2h - (now - candidate.rejected_at);
    // Those that have just failed a trial go last, the longest ago first.
    cost += 10 * std::max(candidate.failed_at + 2s - now, Duration{});
    if (cost < best_cost) {
      best = &candidate;
      best_cost = cost;
    }
  }
  // When everything starts at once, the first relay to get the feed is seldom the right one.
  const bool should_wait = parent_ == nullptr && !context_.is_server() && best != nullptr &&
                           best->region != context_.region && near_relay_is_starting &&
                           !best->offer.settled && now < deprived_since_ + 1s;
  return should_wait ? nullptr : best;
}

void Upstream::consider_better_parent(LocalTime now) {
  if (now < next_comparison_) return;
  next_comparison_ = now + 100ms;
  Candidate* best = nullptr;
  Duration best_cost =
      cost_as_parent(context_, *parent_) - kWorthMoving - parent_->path.round_trip() / 5;
  for (auto& [id, candidate] : scout_.candidates()) {
    const Duration cost = cost_as_parent(context_, candidate);
    if (cost < best_cost && may_use(now, candidate)) {
      best = &candidate;
      best_cost = cost;
    }
  }
  if (best == nullptr) {
    move_at_ = kNever;
    return;
  }
  // Each child waits its own time, so that load drifts and does not stampede.
  const bool is_pressing =
      now < first_parent_at_ + 5s || cost_as_parent(context_, *parent_) - best_cost > 3s;
  const Duration longest_wait = is_pressing ? 2s : 10s;
  if (has_succeeded(*best, *parent_)) move_at_ = now;
  if (move_at_ > now + longest_wait) {
    move_at_ = now + from_seconds(context_.random.between(0.2, to_seconds(longest_wait)));
  } else if (now >= move_at_) {
    const std::string_view reason = context_.policy.pinned_to == best->id ? "the operator's pin"
                                    : context_.policy.bans(parent_->id)
                                        ? "the operator's ban"
                                        : "a better one is on offer";
    trial_ = {best, {reason}, now};
    move_at_ = kNever;
  }
}

void Upstream::promote_trial(LocalTime now) {
  Trial trial = *std::exchange(trial_, std::nullopt);
  Candidate& server = *trial.server;
  Candidate* previous = std::exchange(parent_, &server);
  if (leaving_ && leaving_->server == &server) leaving_.reset();
  let_go(now);
  server.credited = server.offer.frontier.capture;
  server.tails = {};
  // Its acceptance can come before its first packet, and it would be judged by its last spell.
  server.arrivals.forget_stale_loss(now);
  if (context_.feed.beacon()->input == InputState::kReceiving) server.delivered_at = now;
  health_.reset(now);
  standby_choice_.forget();
  first_parent_at_ = std::min(first_parent_at_, now);
  move_at_ = kNever;

  if (previous != nullptr) {
    if (!blames_own_link(now)) previous->bottleneck = {};
    server.bottleneck.take_over(previous->bottleneck);
    leaving_ = {previous, now + server.path.round_trip() + 50ms};
    if (fault_) note_failover(now, *previous);
    trial.cause = ParentHealth::in_hindsight(trial.cause, *previous);
  }
  fault_ = {};
  assign_uses();
  context_.events.report(
      {previous != nullptr && trial.cause.urgent ? Severity::kWarning : Severity::kInfo,
       "parent",
       previous == nullptr ? fmt::format("taking the feed from {}", server.name)
                           : fmt::format("moved from {} to {}: {}", previous->name, server.name,
                                         trial.cause.reason),
       {{"name", server.name},
        {"previous", previous != nullptr ? previous->name : ""},
        {"reason", std::string(trial.cause.reason)}}});
}

void Upstream::note_failover(LocalTime now, Candidate& previous) {
  // Orphans stay spread over the survivors, and do not all drift to the nearest of them.
  for (auto& [id, other] : scout_.candidates()) {
    if (other.role == Role::kRelay && other.region != context_.region && other.offer.settled) {
      other.passed_over_until = now + 5min;
    }
  }
  // A relay that keeps failing is left alone for longer each time.
  previous.failures = now < previous.failed_at + 2min ? previous.failures + 1 : 0;
  previous.failed_at = now;
  previous.passed_over_until = kLongAgo;
  // One that is overloaded looks well as soon as its children have left.
  const Duration rest = previous.arrivals.recent_loss() > kOverloaded ? 30s : 3s;
  previous.shunned_until = now + rest * (1U << std::min(previous.failures, 5U));
  ++failovers_;
}

void Upstream::end_trial(LocalTime now) {
  if (trial_) send_release(now, context_, *trial_->server);
  trial_.reset();
}

void Upstream::let_go(LocalTime now) {
  if (leaving_) send_release(now, context_, *leaving_->server);
  leaving_.reset();
}

void Upstream::assign_uses() {
  for (auto& [id, candidate] : scout_.candidates()) {
    const bool is_asked = &candidate == parent_ || (trial_ && trial_->server == &candidate);
    candidate.use = is_asked                  ? Use::kParent
                    : &candidate == standby() ? Use::kStandby
                                              : Use::kCandidate;
    candidate.held =
        candidate.use != Use::kCandidate || (leaving_ && leaving_->server == &candidate);
  }
}

void Upstream::ask(LocalTime now) {
  downlink_.share(now, scout_.candidates(), parent_);
  const bool has_time = context_.clock.has_mapping();
  if (has_time) {
    for (Stream& stream : context_.feed.streams()) stream.expire(context_.clock.to_feed(now));
  }
  const Request request = insists(now) ? Request::kInsist : Request::kSubscribe;
  if (trial_) send_feedback(now, context_, *trial_->server, demand_, request);
  if (parent_ == nullptr) return;

  const double feed_bps = context_.feed.beacon()->bits_per_second;
  // A path that drops large packets looks thin, but no limit would help, and one would outlast it.
  if (ParentHealth::judge_size(*parent_)) parent_->bottleneck = {};
  parent_->bottleneck.observe(now, parent_->arrivals.totals(), parent_->path.round_trip(),
                              feed_bps);
  send_feedback(now, context_, *parent_, demand_, request);
  if (has_time) rescue_.ask(now, *parent_, demand_);
  // Until the new parent has caught up, the old one may still be the quicker to repair.
  if (leaving_ && leaving_->server->offer.standing != Standing::kRefused) {
    send_feedback(now, context_, *leaving_->server, demand_, Request::kHedge);
  }

  // On a link that is full, holes are frames that the parent has put off or left out.
  Candidate* other = fallback(now);
  const bool may_hedge = other != nullptr && other->use != Use::kParent && has_time &&
                         !(parent_->bottleneck.limit() && blames_own_link(now)) &&
                         downlink_.has_room_for(*other) && !(leaving_ && leaving_->server == other);
  health_.note_hedging(may_hedge && send_hedge(now, context_, *other, demand_) &&
                       is_in_time(context_, *parent_, demand_, 3));
}

void Upstream::probe(LocalTime now) {
  for (auto& [id, candidate] : scout_.candidates()) {
    if (!scout_.is_probe_due(now, candidate, troubled_since_) || !context_.links.find(id)) continue;
    const Frontier frontier = context_.feed.frontier();
    Probe probe{.use = candidate.use,
                .epoch = frontier.epoch,
                .beacon = frontier.beacon,
                .capture = frontier.capture};
    probe.heard_ago = to_millis16(now - candidate.heard_at + candidate.path.round_trip());
    if (candidate.held) probe.need = terms_for(context_, candidate, demand_).need;
    if (&candidate == parent_) {
      probe.wants_siblings = standby_choice_.wants_siblings(now);
      probe.standby = standby() != nullptr ? standby()->id : NodeId{};
      probe.regret = to_millis16(standby_choice_.regret());
    }
    candidate.path.send(now, probe);
    candidate.probed_at = now;
    context_.send(now, id, TreeMessage::kProbe, probe);
  }
}

Supply Upstream::supply(LocalTime now) const {
  if (context_.leading) return {true, true, {context_.self}, context_.feed.beacon()->age};
  if (parent_ == nullptr) return {};
  Supply supply{.path = parent_->offer.path,
                .age = parent_->offer.age + parent_->path.slow_transit() + kHandlingTime};
  supply.path.resize(std::min(supply.path.size(), kMaxDepth - 1));
  supply.path.push_back(context_.self);
  supply.ready = context_.clock.has_mapping() && now < context_.feed.beacon_rose_at() + 2s;
  supply.settled = supply.ready && now > healthy_since_ + kSettledAfter;
  return supply;
}

}  // namespace lockstep
