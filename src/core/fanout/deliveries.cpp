#include "core/fanout/deliveries.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace lockstep {
namespace {

/// More would tell nothing new of the line.
constexpr size_t kMostWitnesses = 32;
/// A few orders.
constexpr Duration kBusyFor = 250ms;
constexpr Duration kForgetAfter = 2s;
/// Of a line's packets. Those who get few are served last, and lose far more than the line does.
constexpr double kShareToSpeak = 0.4;
constexpr double kLeastPackets = 5;
/// In standard deviations.
constexpr double kBeyondChance = 3;
constexpr double kLossByChance = 0.05;

/// The least, but for one in five. A few peers can then neither fake a full line nor hide one.
template <class Value>
Value of_nearly_all(std::vector<Value>& values) {
  const auto place = values.begin() + (std::ssize(values) / 5);
  std::ranges::nth_element(values, place);
  return *place;
}

}  // namespace

void Deliveries::note_sent(LocalTime now, std::uint64_t bytes_sent) {
  if (const StepNumber step = step_of(now); step > step_) {
    for (step_ = std::max(step_, step - kSteps); step_ < step;) bytes_.at(place_of(++step_)) = 0;
    std::erase_if(witnesses_,
                  [now](const auto& entry) { return now > entry.second.heard_at + kForgetAfter; });
  }
  bytes_.at(place_of(step_)) += bytes_sent - std::exchange(bytes_sent_, bytes_sent);
}

bool Deliveries::add(LocalTime now, const PathDelivery& delivery) {
  if (delivery.from < now - ((kSteps - 1) * kStep)) return false;
  auto found = witnesses_.find(delivery.peer);
  const bool is_new = found == witnesses_.end();
  if (is_new) {
    if (witnesses_.size() == kMostWitnesses) return false;
    found = witnesses_
                .emplace(delivery.peer, Witness{.first = delivery.from,
                                                .last = delivery.from,
                                                .usual_loss = typical_loss_,
                                                .jitter = typical_jitter_,
                                                .voices = delivery.voices})
                .first;
    found->second.steps.fill({.queue = delivery.queue});
  }
  Witness& witness = found->second;
  const StepNumber first = step_of(delivery.from);
  const StepNumber last = step_of(delivery.to);
  if (const StepNumber newest = step_of(witness.last); newest < last) {
    const bool is_more =
        std::chrono::abs(delivery.queue - witness.at(newest).queue) > witness.jitter;
    witness.jitter =
        std::max<Duration>(witness.jitter + ((is_more ? 1 : -1) * witness.jitter / 12), 500us);
    typical_jitter_ += (witness.jitter - typical_jitter_) / 50;
  }
  for (StepNumber step = step_of(witness.last); step < last;)
    witness.steps.at(place_of(++step)) = {.queue = delivery.queue};
  witness.last = std::max(witness.last, delivery.to);
  witness.heard_at = now;
  // Packets leave in batches, and the one at `from` has been reported on already.
  const StepNumber count = std::max<StepNumber>(last - first, 1);
  for (StepNumber step = last; step > last - count; --step) {
    Tally& tally = witness.steps.at(place_of(step));
    const double sent = delivery.sent / static_cast<double>(count);
    tally.sent += sent;
    tally.queue += from_seconds(to_seconds(delivery.queue - tally.queue) * sent / tally.sent);
    tally.received += delivery.received / static_cast<double>(count);
  }
  return is_new;
}

std::optional<LocalTime> Deliveries::known_until(LocalTime now) const {
  std::vector<std::tuple<LocalTime, double, int>> reports;
  double all_packets = 0;
  for (const auto& [peer, witness] : witnesses_) {
    if (now >= witness.heard_at + kBusyFor) continue;
    double sent = 0;
    for (StepNumber step = step_of(witness.last - kBusyFor); step <= step_of(witness.last); ++step)
      sent += witness.at(step).sent;
    reports.emplace_back(witness.last, sent, witness.voices);
    all_packets += sent;
  }
  std::ranges::sort(reports, std::greater{});
  std::optional<LocalTime> known;
  double packets = 0;
  int voices = 0;
  for (const auto& [last, sent, its_voices] : reports) {
    // One alone may have trouble of its own.
    const bool is_alone = !std::exchange(known, LocalTime{step_of(last) * kStep});
    packets += sent;
    voices += its_voices;
    if (!is_alone && voices >= kVoicesForALimit && packets >= kShareToSpeak * all_packets) break;
  }
  return known;
}

std::optional<Deliveries::Tally> Deliveries::Witness::between(LocalTime from, LocalTime to) const {
  if (first > from || last < to || last >= from + (kSteps * kStep)) return std::nullopt;
  Tally sum;
  for (StepNumber step = step_of(from); step < step_of(to); ++step)
    sum = {sum.sent + at(step).sent, sum.received + at(step).received, at(step).queue};
  return sum.sent >= kLeastPackets ? std::optional(sum) : std::nullopt;
}

std::optional<Deliveries::Passage> Deliveries::between(LocalTime from, LocalTime to) const {
  const StepNumber first = step_of(from);
  const StepNumber last = step_of(to) - 1;
  const StepNumber half = (last - first + 1) / 2;
  int voices = 0;
  double expected = 0;
  double received = 0;
  double variance = 0;
  std::vector<double> losses;
  std::vector<Duration> queues;
  std::vector<Duration> least_rises;
  std::vector<Duration> rises;
  for (const auto& [peer, witness] : witnesses_) {
    const std::optional<Tally> tally = witness.between(from, to);
    if (!tally) continue;
    const double usual = tally->sent * (1 - witness.usual_loss);
    voices += witness.voices;
    expected += usual;
    received += tally->received;
    variance += (usual * witness.usual_loss) + 1;
    losses.push_back(1 - (tally->received / usual) - std::sqrt(witness.usual_loss / usual));
    queues.push_back(tally->queue - (3 * witness.jitter));
    // A longer route adds its delay in one step, and a queue in each.
    const Duration before = witness.at(last - (2 * half)).queue;
    const Duration halfway = witness.at(last - half).queue;
    least_rises.push_back(std::min(tally->queue - halfway, halfway - before));
    rises.push_back(tally->queue - before - (2 * witness.jitter));
  }
  if (losses.empty() || first <= step_ - kSteps) return std::nullopt;

  Passage passage{.is_borne_out = voices >= kVoicesForALimit,
                  .is_hearsay = losses.size() == 1,
                  .is_one_edges = voices == 1,
                  .loss = 1 - (received / expected),
                  .queue = of_nearly_all(queues),
                  .rise = of_nearly_all(rises)};
  for (StepNumber step = first; step <= last; ++step)
    passage.offered_bps +=
        8 * static_cast<double>(bytes_.at(place_of(step))) / to_seconds(to - from);
  // A full line drops the ends of batches, so some paths lose far less than others.
  if (expected - received > kBeyondChance * std::sqrt(variance)) passage.whole_loss = passage.loss;
  passage.common_loss = std::clamp(2 * of_nearly_all(losses), 0.0, passage.whole_loss);
  // The rest is the trouble of a few paths, unless all wait in one queue.
  const double most_loss = passage.queue > kQueue ? 1 : (2 * passage.common_loss) + kLossByChance;
  passage.loss = std::clamp(passage.loss, -kLossByChance, most_loss);
  const Duration rise = std::min(passage.rise, 4 * of_nearly_all(least_rises));
  passage.swelling = std::max(to_seconds(rise) / to_seconds(2 * half * kStep), 0.0);
  return passage;
}

void Deliveries::learn_loss(LocalTime from, LocalTime to, double weight, double most_rise) {
  constexpr double kWorstLoss = 0.8;
  constexpr double kWorstTypicalLoss = 0.1;
  for (auto& [peer, witness] : witnesses_) {
    if (const std::optional<Tally> tally = witness.between(from, to)) {
      const double loss = std::clamp(1 - (tally->received / tally->sent), 0.0, kWorstLoss);
      witness.usual_loss += std::min(weight * (loss - witness.usual_loss), most_rise);
      typical_loss_ += (std::min(witness.usual_loss, kWorstTypicalLoss) - typical_loss_) / 50;
    }
  }
}

}  // namespace lockstep
