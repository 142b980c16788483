#include "core/clock/peer_clock.h"

#include <algorithm>
#include <utility>

namespace lockstep {
namespace {

constexpr size_t kLeastToFind = 4;
constexpr size_t kSmallBatch = 8;
constexpr size_t kLargeBatch = 32;
constexpr size_t kMostSearched = 96;
constexpr Duration kBatchEvery = 4s;

// Delays and errors are in seconds.
/// Of a time stamp, however calm the path is.
constexpr double kLeastNoise = 50e-6;
constexpr double kWantedNoise = 500e-6;
/// A direction this close to its floor is taken to be clear.
constexpr double kNearFloor = 2e-3;
/// A node may lock on one path, so a path is not found while it could be further off than this.
constexpr double kMostError = 6e-3;
/// With this much jitter, a floor may be wrong by as much again. See hidden_in_floors().
constexpr double kJitterThatHidesItself = 400e-3;
constexpr double kSmallestJump = 4e-3;
constexpr double kShortestQueue = 6e-3;
/// No route is taken to be more than twice as slow one way.
constexpr double kMostUnevenness = 1.0 / 6;
/// Queues fill and drain faster than this many seconds a second.
constexpr double kSlowestQueue = 500e-6;

/// Traffic never holds a queue at one length for this long, so such a delay belongs to the route.
constexpr Duration kRouteAfter = 20s;
/// A link's report counts as a measurement for this long after a direction was last clear.
constexpr Duration kFreshFor = 12s;
constexpr Duration kBoundStandsFor = 3s;

using Clear = PeerClock::Clear;

/// What the line's offset lacks, if the `clear` directions are `noise` above their floors.
double error_from(Clear clear, const Delays& heights, double noise) {
  if (clear == Clear::kBoth) return (heights.outward - heights.back) / 2;
  return clear == Clear::kOutward ? heights.outward - noise : noise - heights.back;
}

}  // namespace

PeerClock::Finding PeerClock::add(const Exchange& exchange, std::optional<Expected> expected) {
  if (exchange.arrived - last_exchange_ > kUncheckedFor) forget_clock();
  last_exchange_ = exchange.arrived;
  unsettled_ = settled() ? 0 : unsettled_ + 1;
  if (!filter_ || last_exchange_ - quickest_.arrived > kBoundStandsFor ||
      exchange.outward + exchange.back < quickest_.outward + quickest_.back) {
    quickest_ = exchange;
  }
  if (!filter_) filter_.emplace(Line{exchange.arrived, (exchange.outward - exchange.back) / 2});

  if (state_ == State::kSearching || state_ == State::kFound) {
    while (batch_.size() == kMostSearched ||
           (!batch_.empty() && last_exchange_ - batch_.front().arrived > kFreshFor)) {
      batch_.erase(batch_.begin());
    }
    batch_.push_back(exchange);
    if (expected) expected->offset -= path_.bias.value_or(0ns);
    search(expected);
    return Finding::kNothing;
  }
  const Finding finding = check(exchange);
  if (batch_.size() >= kLeastToFind) note_queues();
  if (batch_.size() < batch_size()) return finding;
  track();
  const Finding route = watch_round_trip(least_of(batch_));
  batch_.clear();
  return route == Finding::kNothing ? finding : route;
}

// For a restart, which may come at any moment.
void PeerClock::note_queues() {
  const Delays heights = least_of(std::span(batch_).last(kLeastToFind)) - floors();
  const double near = tolerance(kLeastToFind);
  path_.outward_queued = heights.outward > near;
  path_.back_queued = heights.back > near;
  const double queue = (least_of(std::span(batch_).last(1)) - floors()).sum();
  path_.longest_queue = heights.sum() > near ? std::max(path_.longest_queue, queue) : 0;
}

// With no line to go by, the round trip still shows how much queue there is, but not where.
void PeerClock::search(std::optional<Expected> expected) {
  filter_ = filter_->at(last_exchange_);
  const size_t count = batch_.size();
  const Delays least = least_of(batch_);
  if (!has_floors_) path_ = {.floors = Delays::even(least.sum()), .jitter = jitter_of(batch_)};
  path_.lower_to(least.sum());
  if (path_.detour && least.sum() < path_.detour->sum() - tolerance(count)) path_.detour.reset();

  const Delays heights = least - floors();
  const double queue = std::max(0.0, heights.sum());
  const double noise = noise_of(count);
  const Clear clear =
      queue <= tolerance(count) + kNearFloor ? Clear::kBoth : clear_direction(heights, expected);
  if (clear == Clear::kNeither || count < kLeastToFind) {
    state_ = State::kSearching;
    filter_->replace_offset(std::min(std::max(0.0, -heights.back), heights.outward),
                            noise + (queue / 2));
    if (count < batch_size()) return;
    // The route has changed while nobody measured it. Only the two mappings know which way.
    const Delays recent = least_of(std::span(batch_).last(batch_size()));
    const double lean = expected && expected->locked
                            ? to_seconds(expected->offset - line().offset)
                            : error_from(Clear::kBoth, recent - floors(), 0);
    if (watch_round_trip({recent.outward - lean, recent.back + lean}) == Finding::kRouteChange) {
      path_.bias.reset();
    }
    return;
  }
  filter_->replace_offset(error_from(clear, heights, noise),
                          noise + (clear == Clear::kBoth ? queue / 2 : noise));
  // The truth lies between the two floors. One direction alone has a long tail of jitter.
  const double worst = clear == Clear::kBoth ? std::max(noise, queue / 2) : 3 * noise;
  state_ = worst <= kMostError ? State::kFound : State::kSearching;
  last_clear_ = last_exchange_;
  if (count < 2 * batch_size()) return;
  state_ = State::kTracking;
  has_floors_ = true;
  batch_.clear();
}

PeerClock::Clear PeerClock::clear_direction(const Delays& heights,
                                            std::optional<Expected> expected) const {
  if (!expected) return Clear::kNeither;
  const double error = to_seconds(expected->offset - line().offset);
  if (std::abs(heights.outward - error) < kNearFloor) return Clear::kOutward;
  return std::abs(heights.back + error) < kNearFloor ? Clear::kBack : Clear::kNeither;
}

// A queue cannot bring a packet early, so an early one is looked into at once.
PeerClock::Finding PeerClock::check(const Exchange& exchange) {
  const Delays heights = least_of({&exchange, 1}) - path_.floors;
  const auto [lowest, highest] = std::minmax(heights.outward, heights.back);
  const double slack = tolerance(batch_size()) + (3 * filter_->at(last_exchange_).offset_noise());
  const double early = -lowest - slack;
  // Early one way and late by as much the other: no queue or route does that.
  const bool jumped = early > kSmallestJump && heights.sum() > -slack && heights.sum() < early;
  if (jumped && state_ == State::kSuspectsJump) {
    forget_clock();
    return Finding::kJump;
  }
  if (early > 0 && state_ == State::kTracking) {
    // Packets from before and after a change must not share a batch.
    batch_.clear();
    state_ = State::kChecking;
  } else {
    batch_.push_back(exchange);
  }
  if (state_ != State::kTracking) state_ = jumped ? State::kSuspectsJump : State::kChecking;
  if (jumped) return Finding::kPerhapsJump;
  return early <= 0 && highest < kSmallestJump ? Finding::kAgreement : Finding::kNothing;
}

void PeerClock::track() {
  filter_ = filter_->at(batch_[batch_.size() / 2].arrived);
  state_ = State::kTracking;
  lower_floors(least_of(batch_));
  const Delays heights = least_of(batch_) - floors();
  Clear clear = heights.outward < heights.back ? Clear::kOutward : Clear::kBack;
  // A direction that has been rising gently is followed a little further.
  if (std::min(heights.outward, heights.back) > near_floor() * (trend_ ? 2 : 1))
    clear = Clear::kNeither;
  if (heights.sum() <= tolerance(batch_size())) clear = Clear::kBoth;
  if (clear == Clear::kNeither) {
    trend_.reset();
    // By now a queue could pass for a floor.
    if (filter_->offset_noise() > near_floor() / 2) state_ = State::kSearching;
    return;
  }
  last_clear_ = last_exchange_;
  // A batch in which a queue began must not pass it off as jitter.
  path_.jitter +=
      (std::min(jitter_of(batch_), (2 * path_.jitter) + kLeastNoise) - path_.jitter) / 8;
  correct(clear, heights);
}

void PeerClock::lower_floors(const Delays& least) {
  if (const Delays over = least - floors(); std::min(over.outward, over.back) < -near_floor()) {
    path_.detour.reset();
  }
  const double fall = path_.floors.sum() - least.sum();
  if (fall <= tolerance(batch_size())) {
    // Only part of the way, since a wrong rate can understate a round trip.
    path_.lower_to(path_.floors.sum() - (fall / 4));
  } else if (floors_confirmed_ && level_since_ <= last_exchange_ - kRouteAfter) {
    // What lay there so calmly was a route, so the line is right and the route is shorter.
    path_.floors = {std::min(path_.floors.outward, least.outward),
                    std::min(path_.floors.back, least.back)};
  } else {
    // The floors were measured behind a queue, and so was the line.
    path_.lower_to(least.sum());
    path_.bias.reset();
    filter_->replace_offset(error_from(Clear::kBoth, least - path_.floors, 0),
                            noise_of(batch_size()));
    trend_.reset();
  }
}

void PeerClock::correct(Clear clear, const Delays& heights) {
  const double noise = noise_of(batch_size());
  const double error = error_from(clear, heights, noise);
  const double doubt =
      noise + hidden_in_floors() + (clear == Clear::kBoth ? std::abs(heights.sum()) / 2 : noise);
  Line measured = line();
  measured.offset += from_seconds(error);

  // An error that keeps growing is an oscillator that has changed its rate. With only one direction
  // to go by, a fast one may as well be a queue that drains.
  if (trend_ && trend_->rising != (error > 0)) trend_.reset();
  if (trend_ && std::abs(error) > doubt) {
    const double span = std::max(1.0, to_seconds(measured.at - trend_->first.at));
    const double rate = to_seconds(measured.offset - trend_->first.offset_at(measured.at)) / span;
    if ((trend_->rising ? rate : -rate) > 2 * ((doubt / span) + filter_->rate_noise()) &&
        (clear == Clear::kBoth || std::abs(rate) < kSlowestQueue)) {
      filter_->replace_offset(error, doubt);
      filter_->bend(rate);
      trend_.reset();
      return;
    }
  }
  if (!trend_ && std::abs(error) > doubt) trend_ = {measured, error > 0};

  if (std::abs(error) <= doubt + noise + (2 * filter_->offset_noise())) {
    filter_->correct(error, doubt);
  } else if (clear == Clear::kBoth || std::min(heights.outward, heights.back) < 0) {
    // A packet below its floor proves the line wrong. One above may have met the start of a queue.
    filter_->replace_offset(error, doubt);
  }
}

PeerClock::Finding PeerClock::watch_round_trip(const Delays& least) {
  // Jitter only adds, so a batch strays further above a calm level than below it.
  const double rise = least.sum() - level_;
  if (rise > tolerance(batch_size()) || rise < -tolerance(batch_size()) / 2) {
    level_ = least.sum();
    level_since_ = last_exchange_;
  }
  if (level_since_ > last_exchange_ - kRouteAfter ||
      least.sum() <= floors().sum() + tolerance(batch_size())) {
    return Finding::kNothing;
  }
  // A direction that is still clear keeps its floor, and goes on anchoring the line.
  const auto raised = [&](double floor, double delay) {
    return std::abs(delay - floor) < tolerance(batch_size()) / 2 ? floor : delay;
  };
  path_.detour = {raised(floors().outward, least.outward), raised(floors().back, least.back)};
  return Finding::kRouteChange;
}

void PeerClock::forget_clock() {
  state_ = State::kSearching;
  batch_.clear();
  filter_.reset();
  trend_.reset();
  unsettled_ = 0;
  level_ = 0;
}

void PeerClock::inherit(const PathMemory& memory) {
  if (has_floors_ && floors_confirmed_) return;
  forget_clock();
  path_ = memory;
  has_floors_ = floors_confirmed_ = true;
}

void PeerClock::confirm_floors(std::optional<Expected> expected, bool suspect) {
  if (state_ >= State::kChecking) return;
  const double allowed = (suspect ? 0 : path_.floors.sum() * kMostUnevenness) + (2 * near_floor());
  const bool queued =
      expected && expected->locked
          ? to_seconds(abs(expected->offset - line().offset_at(last_exchange_))) > allowed
          : suspect;
  floors_confirmed_ = floors_confirmed_ || !queued;
}

void PeerClock::learn_bias(Duration bias) {
  if (!settled()) return;
  if (to_seconds(abs(bias)) > path_.floors.sum() + kNearFloor) return;
  const Duration known = path_.bias.value_or(bias);
  path_.bias = known + ((bias - known) / 4);
}

bool PeerClock::hungry() const { return !settled() && unsettled_ < kMostSearched; }

bool PeerClock::is_impossible(LocalTime sent_by_peer, LocalTime arrived) const {
  if (!sure() || state_ == State::kFound || arrived - last_exchange_ > kFreshFor) return false;
  const double delay = to_seconds(line().peer_time(arrived) - sent_by_peer);
  return delay < -((path_.floors.sum() / 2) + kSmallestJump + tolerance(batch_size()));
}

std::optional<PathMemory> PeerClock::memory() const {
  return has_floors_ && floors_confirmed_ ? std::optional(path_) : std::nullopt;
}

std::optional<Bounds> PeerClock::bounds_from(const Exchange& exchange) const {
  if (!memory() || !path_.bias) return std::nullopt;
  const Duration least = *path_.bias + from_seconds(floors().back) - exchange.back;
  const Duration most = *path_.bias + exchange.outward - from_seconds(floors().outward);
  const bool same_queue = to_seconds(most - least) <= (1.25 * path_.longest_queue) + kShortestQueue;
  const auto before = [&](bool queued, bool other_queued) {
    if (queued) return Bound::Before::kQueued;
    return other_queued && same_queue ? Bound::Before::kTheClearOne : Bound::Before::kNoQueue;
  };
  return Bounds{{least, before(path_.back_queued, path_.outward_queued)},
                {most, before(path_.outward_queued, path_.back_queued)}};
}

Duration PeerClock::leeway() const {
  const double unevenness = path_.bias ? 0 : kUnevenness * path_.floors.sum();
  return from_seconds(kNearFloor + (2 * filter_->offset_noise()) + unevenness);
}

bool PeerClock::met_queue(const Exchange& exchange) const {
  return least_of({&exchange, 1}).sum() > floors().sum() + kShortestQueue + path_.jitter;
}

LinkReport PeerClock::report(LocalTime now) const {
  const DriftFilter filter = filter_->at(now);
  const double noise = filter.offset_noise() + hidden_in_floors();
  // Neither packet of an exchange arrived before it was sent, whatever else may be wrong.
  const Delays delays = least_of({&quickest_, 1});
  const double drift = kWorstDrift + (3 * filter.rate_noise());
  const double bound =
      std::max({delays.outward, delays.back, 0.0}) + (drift * to_seconds(now - quickest_.arrived));
  const auto seconds = [](double value) {
    return static_cast<float>(std::clamp(value, 0.0, 10.0));
  };
  // A queue on a node's own line misleads all of its links alike, so they cannot average it.
  constexpr double kSharedByLinks = 8;
  return {.offset = filter.line().offset,
          .rate = static_cast<float>(filter.line().rate),
          .offset_noise = seconds(sure() ? noise : kSharedByLinks * (noise + bound)),
          .rate_noise = seconds(filter.rate_noise()),
          .round_trip = seconds(path_.floors.sum()),
          .bound = seconds(bound),
          .fresh = sure() && now - last_clear_ < kFreshFor};
}

Delays PeerClock::least_of(std::span<const Exchange> exchanges) const {
  Delays least{INFINITY, INFINITY};
  for (const Exchange& one : exchanges) {
    least.outward = std::min(least.outward, to_seconds(one.outward - line().offset_at(one.sent)));
    least.back = std::min(least.back, to_seconds(one.back + line().offset_at(one.arrived)));
  }
  return least;
}

// The mean wait of the calmer direction, since the other may be behind a queue.
double PeerClock::jitter_of(std::span<const Exchange> exchanges) const {
  const Delays least = least_of(exchanges);
  Delays waited;
  for (const Exchange& one : exchanges) {
    const Delays heights = least_of({&one, 1}) - least;
    waited = {waited.outward + heights.outward, waited.back + heights.back};
  }
  return std::min(waited.outward, waited.back) / std::max(1.0, 0.8 * (std::ssize(exchanges) - 1.0));
}

// The quickest of n packets waits an nth as long as a typical one, so more jitter takes more
// probes.
size_t PeerClock::batch_size() const {
  return std::clamp(static_cast<size_t>(path_.jitter / kWantedNoise), kSmallBatch, kLargeBatch);
}

Duration PeerClock::probe_every() const { return kBatchEvery / static_cast<int>(batch_size()); }

double PeerClock::noise_of(size_t count) const {
  return kLeastNoise + (path_.jitter / static_cast<double>(count));
}

// Paths keep order, so a packet waits for any slow one just before it. More jitter makes that wait
// both longer and likelier, until no probe on a busy path ever meets the true floor.
double PeerClock::hidden_in_floors() const {
  return squared(path_.jitter) / kJitterThatHidesItself;
}

double PeerClock::near_floor() const { return kNearFloor + (3 * noise_of(batch_size())); }

double PeerClock::tolerance(size_t count) const { return (kNearFloor / 4) + (5 * noise_of(count)); }

}  // namespace lockstep
