#include "os/rist/received_flow.h"

#include <algorithm>
#include <utility>

namespace lockstep::rist {
namespace {

constexpr Duration kPeriod = 5s;
/// More than jitter, and than the time between two frames.
constexpr Duration kWavering = 200ms;
/// A source smooths as much out of its capture times.
constexpr Duration kMostOverdue = 50ms;
/// No sender or path keeps a packet so long, so the stamps have leapt.
constexpr Duration kLongestKept = 1min;
/// Older ones can no longer be named.
constexpr std::int64_t kMostBehind = 65'000;
/// Twice the fastest feed.
constexpr size_t kMostBytesASecond = 50'000'000;
/// Twice as many packets as the fastest feed has may go missing, and kMostBehind at once. Wilder
/// numbers are not asked for, since keeping track of them could take the whole processor.
constexpr Duration kMissingCosts = 25us;
/// Six years. Stamps that keep leaping start again here, long before they would overflow.
constexpr Ticks kStampsWrap{std::int64_t{1} << 44U};
/// The standard's defaults spread seven requests over the buffer.
constexpr int kBlindRequests = 7;
constexpr Duration kLeastReordering = 5ms;
constexpr Duration kReorderingLasts = 10s;
/// About what a report of requests takes on the wire, and each run in it.
constexpr size_t kRequestBytes = 100;
constexpr size_t kRunBytes = 5;
constexpr Duration kRequestsGrid = 5ms;

size_t cost_of(const io::Chunk& chunk) { return chunk.bytes.size() + (2 * sizeof chunk); }

/// A sender may leave out null packets, and mark their places among seven in an extension.
Bytes whole_payload(const io::RtpPacket& packet) {
  const ByteView extension = packet.extension;
  ByteView rest = packet.payload;
  if (extension.size() != 8 || !text_of(extension).starts_with("RI") || extension[4] < 0x80) {
    return {rest.begin(), rest.end()};
  }
  const size_t size = (extension[5] & 0x80U) != 0 ? 204 : ts::kPacketBytes;
  Bytes whole;
  for (unsigned place = 0x40; place != 0; place >>= 1U) {
    if ((extension[5] & place) != 0) {
      append<std::uint32_t>(whole, 0x471f'ff10);
      whole.resize(whole.size() + size - 4, 0xff);
    } else if (rest.size() >= size) {
      whole.insert(whole.end(), rest.begin(), rest.begin() + static_cast<int>(size));
      rest = rest.subspan(size);
    }
  }
  whole.insert(whole.end(), rest.begin(), rest.end());
  return whole;
}

}  // namespace

void ReceivedFlow::add(LocalTime arrived, Duration doubt, const io::RtpPacket& packet) {
  const auto behind = static_cast<std::uint16_t>(newest_sequence_.value_or(0) - packet.sequence);
  const auto ahead = static_cast<std::int16_t>(-behind);
  const Ticks stamp =
      tuning_.goes_by_arrival
          ? time_by_arrival(arrived, behind)
          : latest_stamp_ + Ticks{static_cast<std::int32_t>(packet.stamp - latest_stamp_.count())};
  io::Chunk chunk{.arrived = arrived,
                  .doubt = doubt,
                  .bytes = whole_payload(packet),
                  .under_way = true,
                  .is_connected = true};

  marks_repairs_ |= (packet.source & kRepairBit) == 0;
  const bool is_repair = marks_repairs_ && (packet.source & kRepairBit) != 0;
  const bool is_late = !is_repair && missing_.contains(newest_ - behind) && stamp <= latest_stamp_;
  if (!is_repair && recent_.is_copy(arrived, packet)) {
    copy_at_ = arrived;
    return;
  }
  if (is_repair || is_late || is_old(arrived, ahead, stamp)) {
    if (!is_repair && marks_repairs_) note_late(arrived, newest_ - behind);
    const auto missing = missing_.extract(newest_ - behind);
    if (!missing) return;
    if (is_repair) repaired_.emplace(missing.key(), missing.mapped().found);
    return fill(newest_ - behind, std::move(chunk), stamp);
  }

  const bool follows = newest_sequence_ && ahead > 0;
  if (!follows) {
    // The sender has started again under its old name.
    if (newest_sequence_) chunk.join = io::Join::kRenumbered;
    missing_.clear();
  }
  const bool is_fresh = !follows || latest_stamp_ - stamp > buffer_;
  if (is_fresh || stamp > latest_stamp_) latest_stamp_ = stamp % kStampsWrap;
  newest_sequence_ = packet.sequence;
  highest_sequence_ = follows ? highest_sequence_ + ahead : packet.sequence;
  counts_ = {counts_.expected + (follows ? ahead : 1), counts_.received + 1};
  add_newest(newest_ + (follows ? ahead : 1), arrived);
  hold(newest_, std::move(chunk), time_newest(arrived, stamp, is_fresh));
}

// A packet that is not the newest gets the time of the one that showed it to be missing.
Ticks ReceivedFlow::time_by_arrival(LocalTime arrived, std::uint16_t behind) const {
  const auto missing = missing_.find(newest_ - behind);
  if (missing != missing_.end()) arrived = missing->second.found;
  const bool is_older = missing != missing_.end() || static_cast<std::int16_t>(-behind) <= 0;
  const Ticks time = std::chrono::floor<Ticks>(arrived.time_since_epoch()) % kStampsWrap;
  return newest_sequence_ && is_older && arrived < newest_at_ + kWavering
             ? std::min(time, latest_stamp_)
             : time;
}

void ReceivedFlow::fill(Place place, io::Chunk chunk, Ticks stamp) {
  const Duration overdue = chunk.arrived - due_of(stamp);
  if (overdue > kMostOverdue && overdue < kLongestKept) return;
  hold(place, std::move(chunk), due_of(stamp));
}

void ReceivedFlow::note_late(LocalTime now, Place place) {
  const auto missing = missing_.find(place);
  const auto repaired = repaired_.extract(place);
  if (missing == missing_.end() && !repaired) return;
  ++counts_.received;
  const Duration lateness = now - (repaired ? repaired.mapped() : missing->second.found);
  // A longer wait would take too much of the time for repair.
  if (lateness > buffer_ / 4) return;
  if (now > reordered_at_ + kReorderingLasts) reordered_by_ = 0s;
  if (lateness < reordered_by_ / 2) return;
  reordered_by_ = std::max(reordered_by_, lateness);
  reordered_at_ = now;
}

Duration ReceivedFlow::reordering(LocalTime now) const {
  const Duration learned = now > reordered_at_ + kReorderingLasts ? 0s : reordered_by_ * 5 / 4;
  return tuning_.reordering.value_or(kLeastReordering + learned);
}

bool ReceivedFlow::is_old(LocalTime arrived, std::int16_t ahead, Ticks stamp) const {
  if (!newest_sequence_ || stamp > latest_stamp_ || latest_stamp_ - stamp > kLongestKept)
    return false;
  // Once the flow and its copies have ended, this is a sender that has begun its stamps again.
  if (arrived > std::max(newest_at_, copy_at_) + kWavering) return false;
  // On a fast feed, a packet that is seconds old bears a number that looks ahead.
  return ahead <= 0 || (ahead > 1 && latest_stamp_ - stamp > 1s);
}

void ReceivedFlow::add_newest(Place place, LocalTime arrived) {
  newest_at_ = arrived;
  const LocalTime paid_until =
      std::max(missing_paid_until_, arrived) + ((place - newest_ - 1) * kMissingCosts);
  if (paid_until <= arrived + (kMostBehind * kMissingCosts)) {
    missing_paid_until_ = paid_until;
  } else {
    newest_ = place - 1;
  }
  while (++newest_ < place) {
    missing_.try_emplace(missing_.end(), newest_, Missing{arrived});
    next_request_ =
        std::min(next_request_, std::max(arrived + reordering(arrived), requests_paid_until_));
  }
  missing_.erase(missing_.begin(), missing_.lower_bound(newest_ - kMostBehind));
}

LocalTime ReceivedFlow::time_newest(LocalTime arrived, Ticks stamp, bool is_fresh) {
  if (arrived >= period_ends_) {
    quickest_before_ = std::exchange(quickest_, kForever);
    period_ends_ = arrived + kPeriod;
  }
  const Duration trip = arrived.time_since_epoch() - std::chrono::floor<Duration>(stamp);
  quickest_ = std::min(quickest_, trip);
  const Duration change = std::chrono::abs(trip - last_trip_.value_or(trip));
  if (change < buffer_) jitter_ += (change - jitter_) / 16;
  last_trip_ = trip;
  if (is_fresh || trip - quickest_trip() > kLongestKept) {
    overdue_.reset();
    quickest_ = quickest_before_ = trip;
  }

  const bool is_overdue = arrived > due_of(stamp) + kMostOverdue;
  if (overdue_ && (!is_overdue || trip < overdue_->trip - kWavering)) {
    for (auto late = held_.lower_bound(overdue_->from); late != held_.end();
         late = held_.erase(late)) {
      held_bytes_ -= cost_of(late->second);
    }
    overdue_.reset();
  }
  if (!is_overdue) return due_of(stamp);
  if (!overdue_) overdue_ = {newest_, trip};
  return due_of(stamp) + (overdue_->trip - quickest_trip());
}

LocalTime ReceivedFlow::due_of(Ticks stamp) const {
  return LocalTime{std::chrono::floor<Duration>(stamp) + quickest_trip() + buffer_};
}

void ReceivedFlow::hold(Place place, io::Chunk chunk, LocalTime due) {
  chunk.arrived = std::clamp(due, chunk.arrived, chunk.arrived + buffer_);
  held_bytes_ += cost_of(chunk);
  held_.emplace(place, std::move(chunk));
  while (held_bytes_ > kMostBytesASecond * (1 + (buffer_ / 1s))) {
    held_.begin()->second.arrived = released_at_;
    release_first();
  }
}

void ReceivedFlow::advance(LocalTime now) {
  while (!held_.empty() && held_.begin()->second.arrived <= now) release_first();
}

void ReceivedFlow::release_first() {
  auto first = held_.extract(held_.begin());
  io::Chunk& chunk = first.mapped();
  held_bytes_ -= cost_of(chunk);
  if (overdue_ && first.key() >= overdue_->from)
    quickest_ = quickest_before_ = std::exchange(overdue_, std::nullopt)->trip;
  chunk.lost = first.key() - std::exchange(released_, first.key()) - 1;
  chunk.arrived = released_at_ = std::max(released_at_, chunk.arrived);
  missing_.erase(missing_.begin(), missing_.lower_bound(released_));
  repaired_.erase(repaired_.begin(), repaired_.lower_bound(released_));
  deliver_(std::move(chunk));
}

std::vector<Report::Run> ReceivedFlow::take_requests(LocalTime now,
                                                     std::optional<Duration> round_trip) {
  if (now < next_request_) return {};
  const auto bounded = [this](Duration trip) {
    return (std::clamp(trip, tuning_.least_round_trip, tuning_.most_round_trip) * 5 / 4) + 10ms;
  };
  const Duration patience = bounded(round_trip.value_or((buffer_ / kBlindRequests - 10ms) * 4 / 5));
  const Duration first_wait = reordering(now);
  const auto time_to_ask = [&](const Missing& missing) {
    if (missing.requests == tuning_.most_retries) return kNever;
    return missing.requests > 0 ? missing.asked + patience : missing.found + first_wait;
  };
  std::vector<Report::Run> runs;
  next_request_ = kNever;
  for (auto& [place, missing] : missing_) {
    const auto sequence =
        static_cast<std::uint16_t>(newest_sequence_.value_or(0) - (newest_ - place));
    if (time_to_ask(missing) <= now) {
      if (!runs.empty() && runs.back().first + runs.back().count == sequence) {
        ++runs.back().count;
      } else if (runs.size() < kMostRunsInReport) {
        runs.push_back({sequence});
      } else {
        next_request_ = now;
        break;
      }
      missing.asked = now;
      ++missing.requests;
    }
    next_request_ = std::min(next_request_, std::max(time_to_ask(missing), now + kRequestsGrid));
  }
  if (tuning_.return_kbps && !runs.empty()) {
    const size_t bytes = kRequestBytes + (kRunBytes * runs.size());
    requests_paid_until_ = now + from_ms(8.0 * static_cast<double>(bytes) / *tuning_.return_kbps);
  }
  next_request_ = std::max(next_request_, requests_paid_until_);
  return runs;
}

Report::Reception ReceivedFlow::take_reception() {
  const Counts before = std::exchange(reported_, counts_);
  const std::int64_t expected = counts_.expected - before.expected;
  const std::int64_t lost = expected - (counts_.received - before.received);
  return {.fraction_lost = static_cast<std::uint8_t>(
              lost > 0 ? std::min<std::int64_t>(256 * lost / expected, 255) : 0),
          .lost = static_cast<std::uint32_t>(
              std::clamp<std::int64_t>(counts_.expected - counts_.received, 0, UINT32_MAX)),
          .highest_sequence = highest_sequence_,
          .jitter = std::chrono::floor<Ticks>(jitter_)};
}

LocalTime ReceivedFlow::next_wake() const {
  return std::min(next_request_, held_.empty() ? kNever : held_.begin()->second.arrived);
}

}  // namespace lockstep::rist
