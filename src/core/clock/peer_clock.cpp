#include "core/clock/peer_clock.h"

#include <algorithm>
#include <utility>

namespace lockstep {
namespace {

constexpr size_t kSmallBatch = 8;
constexpr size_t kLargeBatch = 32;
constexpr size_t kMostSearched = 96;
constexpr Duration kBatchEvery = kUnheardAfter;

// Delays and errors are in seconds.
/// Of a time stamp, however calm the path is.
constexpr double kLeastNoise = 50e-6;
constexpr double kWantedNoise = 500e-6;
/// More noise than this is never put down to jitter that no measuring could remove.
constexpr double kMostLastingNoise = 3e-3;
/// A direction this close to its floor is taken to be clear.
constexpr double kNearFloor = 2e-3;
/// With this much jitter, a floor may be wrong by as much again. See hidden_in_floors().
constexpr double kJitterThatHidesItself = 400e-3;
constexpr double kJitterThatHidesBehindFeed = 60e-3;
/// With this much, half of the probes beside the feed wait for another packet.
constexpr double kJitterThatHalves = 12e-3;
constexpr int kCalmToProve = 2;
constexpr double kSmallestJump = 4e-3;
/// No route is taken to be more than twice as slow one way.
constexpr double kMostUnevenness = 1.0 / 6;
/// Queues fill and drain faster than this many seconds a second.
constexpr double kSlowestQueue = 500e-6;

/// A sender fills a queue by a packet or so in each round trip through it, so a short queue cannot
/// rest for long. One is taken for a route when it has rested for this many times its length.
constexpr double kLongestRest = 100;
/// A queue typically strays from its mean by this share of its length.
constexpr double kSwingOfQueue = 0.1;
constexpr Duration kQuickestRoute = 1500ms;
/// A link's report counts as a measurement for this long after a direction was last clear.
constexpr Duration kFreshFor = 3 * kBatchEvery;

/// Of the quickest exchange.
double round_trip_of(std::span<const Exchange> exchanges) {
  double quickest = INFINITY;
  for (const Exchange& one : exchanges) quickest = std::min(quickest, one.round_trip());
  return quickest;
}

}  // namespace

bool PeerClock::add(const Exchange& exchange, std::optional<Duration> expected, bool may_guess) {
  // In so long a silence, an oscillator may have changed its rate and strayed past any floor.
  if (exchange.arrived - last_exchange_ > kRouteAfter) forget_clock();
  last_exchange_ = exchange.arrived;
  ++exchanges_;
  if (!filter_) stepped_at_ = last_exchange_;
  // In heavy jitter the feed makes a path look longer than it is.
  if (std::exchange(is_busy_, exchange.is_busy) != exchange.is_busy || is_crowded()) route_ = {};
  unsettled_ = state_ == State::kTracking && is_vouched() ? 0 : unsettled_ + 1;
  if (!filter_ || last_exchange_ - quickest_.arrived > kBatchEvery ||
      exchange.outward + exchange.back < quickest_.outward + quickest_.back) {
    quickest_ = exchange;
  }
  if (!filter_) filter_.emplace(Line{exchange.arrived, (exchange.outward - exchange.back) / 2});
  route_.add(exchange);
  const bool is_rerouted = find_route(expected, may_guess);

  if (state_ == State::kSearching) {
    while (batch_.size() == kMostSearched ||
           (!batch_.empty() && last_exchange_ - batch_.front().arrived > kFreshFor)) {
      batch_.erase(batch_.begin());
    }
    batch_.push_back(exchange);
    search(expected);
    return is_rerouted;
  }
  check(exchange);
  const bool had_detour = path_.detour.has_value();
  if (batch_.size() >= batch_size()) {
    track();
    if (state_ == State::kSearching) search(expected);
    if (state_ == State::kTracking) batch_.clear();
  }
  if (is_tracking()) {
    queue_.note(path_.queues, exchange, met_queue(exchange),
                {line(), floors(), path_.jitter, tolerance(kLeastToFind)});
  }
  return is_rerouted || (path_.detour && !had_detour);
}

bool PeerClock::find_route(std::optional<Duration> expected, bool may_guess) {
  if (!has_floors_ || batch_.empty() || state_ == State::kChecking) return false;
  // A line that runs is in no hurry, and a queue that was there before is likely to be there still.
  const double rise = least_of(batch_).sum() - floors().sum();
  const bool is_urged = !is_tracking() && !path_.queues.outward && !path_.queues.back;
  const Duration span =
      is_urged ? std::clamp(from_seconds(kLongestRest * rise), kQuickestRoute, kRouteAfter)
               : kRouteAfter;
  const std::optional<RouteWatch::Route> route = route_.steady_for(span, line());
  if (!route) return false;
  // A full buffer, or a sender at the limit of its window, holds a queue at rest for any time.
  // One that kept swinging had neither, so it has gone if the delay now stands still.
  const bool stands_still = route->unrest <= to_seconds(kLargestStep);
  const bool has_gone = path_.queues.has_swung && stands_still;
  const bool remembers_queue = path_.queues.longest > kShortestQueue && !has_gone;
  // A queue's rise and fall is lost in heavy jitter. New jitter both ways speaks for a new route,
  // but a delay that moves as far as a queue does may still hold one.
  const bool may_hide_queue = route->jitter > std::max(kShortestQueue, rise * kSwingOfQueue) &&
                              (route->jitter < 2 * path_.jitter || !stands_still);
  // Only a clock can say how queues divide between the directions.
  const bool is_guess = !is_tracking() && !expected;
  if (is_guess && (remembers_queue || may_hide_queue)) return false;
  suspects_route_ = is_guess && !may_guess;
  if (suspects_route_) return false;

  // What the line's offset lacks.
  const Delays risen = route->floors - floors();
  double error = is_tracking() ? 0 : (risen.outward - risen.back) / 2;
  if (expected && !is_tracking()) error = lack_of_line(*expected);
  path_.detour = {route->floors.outward - error, route->floors.back + error};
  has_guessed_route_ = is_guess;
  path_.jitter = route->jitter;
  path_.was_busy = is_busy_;
  path_.queues = {};
  queue_ = {};
  route_ = {};
  unsettled_ = 0;
  return true;
}

double PeerClock::lack_of_line(Duration expected) const {
  return to_seconds(expected - path_.bias.value_or(Duration{}) - line().offset_at(last_exchange_));
}

// With no line to go by, the round trip still shows how much queue there is, but not where.
void PeerClock::search(std::optional<Duration> expected) {
  filter_ = filter_->at(last_exchange_);
  const size_t count = batch_.size();
  const Delays least = least_of(batch_);
  if (has_floors_) lower_floors();
  if (!has_floors_) {
    path_ = {.floors = Delays::even(least.sum()),
             .jitter = jitter_of_batch(),
             .was_busy = batch_[count / 2].is_busy};
  }

  std::optional<double> predicted;
  if (expected) predicted = lack_of_line(*expected);
  // Behind the feed no probe meets a floor, so neither direction can be taken to be clear.
  if (predicted && is_crowded()) {
    if (carry_over(*predicted)) return;
    // The feed's direction waits longer, so only the mappings can divide a round trip.
    if (!has_floors_) path_.floors = {least.outward - *predicted, least.back + *predicted};
    predicted.reset();
  }
  const auto correction = count < kLeastToFind ? std::nullopt : read_batch(predicted);
  if (!correction) {
    // A queue on a node's own line misleads all of its links alike, so they cannot average it. Nor
    // do the first few exchanges show how much they have waited.
    const Delays heights = least - floors();
    const double queue = count < kLeastToFind ? least.sum() : heights.sum();
    filter_->replace_offset((heights.outward - heights.back) / 2, noise_of(count) + queue);
    return;
  }
  filter_->replace_offset(correction->error, correction->noise);
  if (count < 2 * batch_size() || correction->noise > kMostLastingNoise) return;
  start_tracking();
}

// One end's restart has not moved the other, so two sure mappings know what the lost line knew.
// A line that has merely grown old is not renewed so, since the mappings may rest on it.
bool PeerClock::carry_over(double lack) {
  const Delays heights = least_of(batch_) - floors();
  if (has_tracked_ || !has_floors_ || batch_.size() < kSmallBatch || lack > heights.outward ||
      lack < -heights.back) {
    return false;
  }
  filter_->replace_offset(lack, kNearFloor);
  last_clear_ = last_exchange_;
  start_tracking();
  return true;
}

void PeerClock::start_tracking() {
  state_ = State::kTracking;
  has_floors_ = has_tracked_ = true;
  suspects_route_ = false;
  batch_.clear();
}

// A queue cannot bring a packet early, so an early one is looked into at once.
void PeerClock::check(const Exchange& exchange) {
  const Delays heights = least_of({&exchange, 1}) - path_.floors;
  const double slack = tolerance(batch_size()) + (3 * filter_->at(last_exchange_).offset_noise());
  if (std::min(heights.outward, heights.back) >= -slack || state_ == State::kChecking) {
    batch_.push_back(exchange);
    return;
  }
  // Packets from before and after a change must not share a batch.
  batch_.clear();
  state_ = State::kChecking;
}

PeerClock::Verdict PeerClock::judge(const Exchange& exchange, Duration expected,
                                    Duration error) const {
  if (!has_floors_) return Verdict::kOpen;
  const auto [least, most] = bounds_from(exchange);
  const double beyond = to_seconds(std::max(least.offset - expected, expected - most.offset));
  const double queue = to_seconds(most.offset - least.offset);
  if (beyond + queue < kSmallestJump && beyond < kSmallestJump) return Verdict::kAgrees;
  const double early =
      beyond - to_seconds(error) - (path_.bias ? 0 : kMostUnevenness * floors().sum());
  // While the line holds, it is a mapping that has moved.
  if (state_ == State::kTracking || early < kSmallestJump) return Verdict::kOpen;
  // Early one way and late by as much the other: no queue does that, and a route only by chance.
  const double slack = tolerance(batch_size());
  const bool is_opposite = std::abs(least_of(batch_).sum() - floors().sum()) < slack;
  if (queue > -slack && std::max(queue, 0.0) < early - to_seconds(kLargestStep))
    return Verdict::kContradicts;
  return is_opposite ? Verdict::kJumpOrStep : Verdict::kDoubts;
}

void PeerClock::track() {
  filter_ = filter_->at(batch_[batch_.size() / 2].arrived);
  state_ = State::kTracking;
  const Delays least = least_of(batch_);
  if (const Delays over = least - floors(); std::min(over.outward, over.back) < -near_floor())
    path_.detour.reset();
  lower_floors();
  if (last_exchange_ - stepped_at_ > 3 * kRouteAfter) path_.steps = PathMemory::Steps::kNone;
  // By now a queue could pass for a floor, and the node's mapping knows better than this line.
  if (!has_floors_ || filter_->offset_noise() > near_floor()) {
    state_ = State::kSearching;
    trend_.reset();
    return;
  }
  if (is_vouched() && is_calm() && hidden_in_floors() < kNearFloor)
    calm_batches_ = std::min(calm_batches_ + 1, kCalmToProve);
  // A packet below its floor proves the line wrong by at least that much.
  const Delays heights = least - (is_stepping() && is_calm() ? path_.floors : floors());
  const auto correction = read_batch(std::min(std::max(0.0, -heights.back), heights.outward));
  if (watch_level(least) && !is_crowded()) {
    // A direction that is still clear keeps its floor, and goes on anchoring the line.
    const auto raised = [&](double floor, double delay) {
      return std::abs(delay - floor) < tolerance(batch_size()) / 2 ? floor : delay;
    };
    path_.detour = {raised(floors().outward, least.outward), raised(floors().back, least.back)};
  }
  if (!correction) {
    trend_.reset();
    return;
  }
  // A batch in which a queue began must not pass it off as jitter.
  path_.jitter +=
      (std::min(jitter_of_batch(), (2 * path_.jitter) + kLeastNoise) - path_.jitter) / 8;
  correct(*correction);
}

void PeerClock::lower_floors() {
  const Delays least = least_of(batch_);
  // A wrong rate can understate the sum of two packets' delays, but not one exchange's.
  const double round_trip = std::max(least.sum(), round_trip_of(batch_) - path_.jitter);
  const double near = tolerance(std::min(batch_.size(), batch_size()));
  if (path_.detour && round_trip < path_.detour->sum() - near) path_.detour.reset();
  const double fall = path_.floors.sum() - round_trip;
  const Delays lower{std::min(path_.floors.outward, least.outward),
                     std::min(path_.floors.back, least.back)};
  const double lean = std::abs(lower.outward - lower.back) / 2;
  const Delays below = path_.floors - least;
  // No oscillator moves one direction down so quickly, and the other up by more.
  const double could_drift =
      near_floor() + (kSlowestQueue * to_seconds(last_exchange_ - last_clear_));
  const bool is_sudden =
      std::max(below.outward, below.back) > could_drift && (fall < -near || is_stepping());
  if ((fall > near || is_sudden) && is_tracking() && calm_batches_ == kCalmToProve &&
      lean < (kMostUnevenness * lower.sum()) + (2 * kShortestQueue)) {
    // What lay there so calmly was a route, so the line is right and the route is shorter.
    note_step(below);
    path_.floors = lower;
  } else if (fall > near) {
    // The floors were measured behind a queue, and so was the line.
    has_floors_ = false;
    calm_batches_ = 0;
  } else {
    path_.lower_to(path_.floors.sum() - (fall / 4));
  }
}

std::optional<PeerClock::Correction> PeerClock::read_batch(std::optional<double> predicted) {
  const size_t count = batch_.size();
  const Delays least = least_of(batch_);
  const Delays heights = least - floors();
  const double noise = noise_of(count);
  const double middle = (heights.outward - heights.back) / 2;
  const auto clear = [this](Correction correction) {
    last_clear_ = last_exchange_;
    route_ = {};
    return correction;
  };
  if (heights.sum() <= tolerance(count) + (is_tracking() ? 0 : kNearFloor))
    return clear({middle, noise + (std::abs(heights.sum()) / 2), true});
  if (!predicted) return std::nullopt;

  const Delays over{heights.outward - *predicted, heights.back + *predicted};
  const double lowest = std::min(over.outward, over.back);
  const Delays risen = least - path_.floors;
  const double even = (risen.outward - risen.back) / 2;
  const bool is_even =
      std::abs(even - *predicted) < near_floor() / 2 && path_.steps != PathMemory::Steps::kUnevenly;
  const bool has_risen = is_stepping() || lowest > (is_even ? tolerance(count) / 2 : near_floor());
  if (has_risen && is_calm() && !is_crowded()) {
    const double error = is_even ? even : *predicted;
    path_.detour = {least.outward - error - noise, least.back + error - noise};
    note_step(risen);
    return is_even ? std::optional(clear({even, 2 * noise, true})) : std::nullopt;
  }
  // A direction that has been rising gently is followed a little further.
  if (std::abs(lowest) > near_floor() * (trend_ ? 2 : 1)) return std::nullopt;
  return clear(
      {over.outward < over.back ? heights.outward - noise : noise - heights.back, 2 * noise});
}

void PeerClock::note_step(const Delays& change) {
  using enum PathMemory::Steps;
  // A smaller change is likelier a busy host, and a greater one a queue at rest.
  const double size = std::max(change.outward, change.back);
  if (size < 2 * kNearFloor || size > 2 * to_seconds(kLargestStep)) return;
  const bool is_even = std::abs(change.outward - change.back) < near_floor();
  path_.steps = is_even && path_.steps != kUnevenly ? kEvenly : kUnevenly;
  stepped_at_ = last_exchange_;
}

void PeerClock::correct(const Correction& correction) {
  const auto [error, noise, by_both] = correction;
  const double doubt = noise + (squared(path_.jitter) / kJitterThatHidesItself);
  Line measured = line();
  measured.offset += from_seconds(error);

  // An error that keeps growing is an oscillator that has changed its rate. With only one direction
  // to go by, a fast one may as well be a queue that drains.
  if (trend_ && trend_->rising != (error > 0)) trend_.reset();
  if (trend_ && std::abs(error) > doubt) {
    const double span = std::max(1.0, to_seconds(measured.at - trend_->first.at));
    const double rate = to_seconds(measured.offset - trend_->first.offset_at(measured.at)) / span;
    if ((trend_->rising ? rate : -rate) > 2 * ((doubt / span) + filter_->rate_noise()) &&
        (by_both || std::abs(rate) < kSlowestQueue)) {
      filter_->replace_offset(error, noise);
      filter_->bend(rate);
      trend_.reset();
      return;
    }
  }
  if (!trend_ && std::abs(error) > doubt) trend_ = {measured, error > 0};

  const Delays heights = least_of(batch_) - floors();
  if (std::abs(error) <= doubt + noise_of(batch_size()) + (2 * filter_->offset_noise())) {
    filter_->correct(error, noise);
  } else if (by_both || std::min(heights.outward, heights.back) < 0) {
    // A packet below its floor proves the line wrong. One above may have met the start of a queue.
    filter_->replace_offset(error, noise);
  }
}

bool PeerClock::watch_level(const Delays& least) {
  // Jitter only adds, so a batch strays further above a calm level than below it.
  const double near = tolerance(batch_size());
  if (const double rise = least.sum() - level_; rise > near || rise < -near / 2) {
    level_ = least.sum();
    level_since_ = last_exchange_;
  }
  return level_since_ <= last_exchange_ - kRouteAfter && least.sum() > floors().sum() + near;
}

void PeerClock::forget_clock() {
  state_ = State::kSearching;
  batch_.clear();
  filter_.reset();
  trend_.reset();
  route_ = {};
  queue_ = {};
  has_tracked_ = has_guessed_route_ = suspects_route_ = false;
  last_clear_ = kLongAgo;
  unsettled_ = 0;
  calm_batches_ = 0;
  level_ = 0;
  has_floors_ = has_floors_ && (path_.bias || !has_hidden_floors());
  // Only a running line can say how the next step divides between the directions.
  if (path_.steps == PathMemory::Steps::kUnevenly) path_.detour.reset();
}

bool PeerClock::wants_memory() const { return !path_.bias && exchanges_ < kSmallBatch; }

void PeerClock::inherit(const PathMemory& memory) {
  if (!wants_memory() || !memory.bias) return;
  path_ = memory;
  has_floors_ = is_inherited_ = true;
  forget_clock();
}

void PeerClock::vouch(bool seen_clear, std::optional<Duration> expected) {
  // The floors may be about to fall.
  if (state_ == State::kChecking) return;
  is_vouched_ = seen_clear;
  if (!expected) return;
  const double allowed =
      (seen_clear ? path_.floors.sum() * kMostUnevenness : 0) + (2 * near_floor());
  is_vouched_ = to_seconds(abs(*expected - line().offset_at(last_exchange_))) <= allowed;
}

void PeerClock::learn_bias(Duration expected) {
  const Duration bias = expected - line().offset_at(last_exchange_);
  if (state_ != State::kTracking || !is_vouched() || has_hidden_floors()) return;
  if (to_seconds(abs(bias)) > path_.floors.sum() + kNearFloor) return;
  const Duration known = path_.bias.value_or(bias);
  path_.bias = known + ((bias - known) / 8);
}

bool PeerClock::hungry() const {
  return (state_ != State::kTracking || !is_vouched()) && unsettled_ < kMostSearched;
}

bool PeerClock::is_impossible(LocalTime sent_by_peer, LocalTime arrived) const {
  if (!is_tracking() || arrived - last_exchange_ > kFreshFor) return false;
  const double delay = to_seconds(line().peer_time(arrived) - sent_by_peer);
  return delay < -((path_.floors.sum() / 2) + kSmallestJump + tolerance(batch_size()));
}

std::optional<PathMemory> PeerClock::memory() const {
  return path_.bias ? std::optional(path_) : std::nullopt;
}

bool PeerClock::allows(const Exchange& exchange, Duration expected, Duration margin) const {
  if (!has_floors_)
    return std::min(exchange.outward - expected, exchange.back + expected) > -margin;
  const auto [least, most] = bounds_from(exchange);
  return std::max(least.offset - expected, expected - most.offset) < margin;
}

Bounds PeerClock::bounds_by(const Delays& floors, const Exchange& exchange) const {
  const Duration bias = path_.bias.value_or(Duration{});
  return {{bias + from_seconds(floors.back) - exchange.back},
          {bias + exchange.outward - from_seconds(floors.outward)}};
}

Bounds PeerClock::bounds_from(const Exchange& exchange) const {
  const Bounds plain = bounds_by(floors(), exchange);
  const Duration least = plain.least.offset;
  const Duration most = plain.most.offset;
  const Queues& queues = path_.queues;
  const double height = to_seconds(most - least);
  const bool may_be_same = height <= (1.25 * queues.longest) + kShortestQueue;
  const bool rests_as_before =
      !queues.has_swung && std::abs(height - (2 * path_.jitter) - queues.last.sum()) <=
                               kShortestQueue + (kSwingOfQueue * queues.last.sum());
  const auto before = [&](bool queued, double last, bool other_queued) {
    if (path_.steps == PathMemory::Steps::kEvenly) return Bound::Before::kSteppedEvenly;
    if (is_stepping()) return Bound::Before::kStepped;
    if (queued) return Bound::Before::kQueued;
    if (!other_queued || !may_be_same) return Bound::Before::kNoQueue;
    return rests_as_before && last == 0 ? Bound::Before::kTheClearOne
                                        : Bound::Before::kOppositeAQueue;
  };
  const Duration jitter = from_seconds(path_.jitter);
  return Bounds{{least, before(queues.back, queues.last.back, queues.outward), jitter,
                 from_seconds(queues.last.back)},
                {most, before(queues.outward, queues.last.outward, queues.back), jitter,
                 from_seconds(queues.last.outward)}};
}

bool PeerClock::met_queue(const Exchange& exchange) const {
  const double behind_feed = is_busy_ ? 2 * squared(path_.jitter) / kJitterThatHalves : 0;
  return least_of({&exchange, 1}).sum() >
         floors().sum() + kShortestQueue + path_.jitter + behind_feed;
}

LinkReport PeerClock::report(LocalTime now) const {
  const DriftFilter filter = filter_->at(now);
  // Neither packet of an exchange arrived before it was sent, whatever else may be wrong.
  const Delays delays = least_of({&quickest_, 1});
  const double drift = kWorstDrift + (3 * filter.rate_noise());
  const double bound =
      std::max({delays.outward, delays.back, 0.0}) + (drift * to_seconds(now - quickest_.arrived));
  // Heavy jitter leaves more noise than that, however long one measures.
  const double lasting = is_tracking()
                             ? std::clamp(filter.offset_noise() - (2 * kWantedNoise), 0.0,
                                          std::min(kMostLastingNoise, 2 * noise_of(batch_size())))
                             : 0;
  const double noise = filter.offset_noise() - lasting + (is_vouched() ? 0 : 2 * bound);
  const auto seconds = [](double value) {
    return static_cast<float>(std::clamp(value, 0.0, 10.0));
  };
  return {
      .offset = filter.line().offset,
      .rate = static_cast<float>(filter.line().rate),
      .offset_noise = seconds(noise),
      .rate_noise = seconds(filter.rate_noise()),
      .round_trip = seconds(floors().sum()),
      .hidden_ms = static_cast<std::uint8_t>(std::min(255.0, 1e3 * (hidden_in_floors() + lasting))),
      .bound = seconds(bound),
      .fresh = is_vouched() && now - last_clear_ < kFreshFor};
}

double PeerClock::jitter_of_batch() const {
  const Delays waited = mean_waits(batch_, line());
  return std::min(waited.outward, waited.back);
}

bool PeerClock::is_calm() const {
  const Delays least = least_of(batch_);
  Delays returns;
  for (const Exchange& one : batch_) {
    const Delays heights = least_of({&one, 1}) - least;
    returns.outward += heights.outward < near_floor() ? 1 : 0;
    returns.back += heights.back < near_floor() ? 1 : 0;
  }
  const size_t needed = kLeastToFind * std::max(batch_.size(), batch_size()) / batch_size();
  return std::min(returns.outward, returns.back) >= static_cast<double>(needed) &&
         last_exchange_ - batch_.front().arrived >= kBatchEvery / 2;
}

// The quickest of n packets waits an nth as long as a typical one, so more jitter takes more
// probes.
size_t PeerClock::batch_size() const {
  return std::clamp(static_cast<size_t>(path_.jitter / kWantedNoise), kSmallBatch, kLargeBatch);
}

Duration PeerClock::probe_every() const { return kBatchEvery / static_cast<int>(batch_size()); }

Duration PeerClock::least_spacing() const {
  return std::min(from_seconds(3 * path_.jitter), probe_every());
}

double PeerClock::noise_of(size_t count) const {
  const double hindered = is_busy_ ? std::min(2.0, path_.jitter / kJitterThatHalves) : 0;
  return kLeastNoise + (path_.jitter * (1 + hindered) / static_cast<double>(count));
}

// Paths keep order, so a packet waits for any slow one just before it. More jitter makes that wait
// both longer and likelier, until no probe on a busy path ever meets the true floor.
double PeerClock::hidden_in_floors() const {
  return squared(path_.jitter) /
         (path_.was_busy ? kJitterThatHidesBehindFeed : kJitterThatHidesItself);
}

bool PeerClock::has_heavy_jitter() const { return path_.jitter > kShortestQueue; }

double PeerClock::near_floor() const { return kNearFloor + (3 * noise_of(batch_size())); }

double PeerClock::tolerance(size_t count) const { return (kNearFloor / 4) + (5 * noise_of(count)); }

}  // namespace lockstep
