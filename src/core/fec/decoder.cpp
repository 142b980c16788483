#include "core/fec/decoder.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace lockstep::fec {
namespace {

constexpr size_t kRtpBytes = sizeof(io::RtpHeader);
/// Fifteen times the standard's largest matrix, which some senders exceed.
constexpr std::int64_t kLargestMatrix = 1500;
/// A datagram that is further from the newest belongs to another count, or follows an outage.
constexpr std::int64_t kMostApart = 2 * kLargestMatrix;
/// Longer than the time between two frames.
constexpr Duration kPause = 300ms;
/// After so long the fastest feed's numbers may have gone a third of the way round.
constexpr Duration kLongestPause = 1s;
/// A stream that has stopped gives way to another after this.
constexpr Duration kSilenceToYield = 100ms;
constexpr Duration kDistrustFor = 2s;
/// Longer than a group of pictures, with which a variable rate rises and falls.
constexpr Duration kWaitsRecurWithin = 10s;
constexpr size_t kMostOrigins = 16;
constexpr size_t kMostPending = 512;
/// Over two seconds of the fastest feed.
constexpr size_t kMostHeldBytes = size_t{64} << 20U;

size_t cost_of(const io::Chunk& chunk) { return chunk.bytes.size() + (2 * sizeof chunk); }

}  // namespace

Decoder::Decoder(std::optional<Duration> delay, io::ChunkHandler deliver)
    : learns_(!delay),
      delay_(delay.value_or(0s)),
      wanted_delay_(delay_),
      deliver_(std::move(deliver)) {}

void Decoder::note_sender(LocalTime now, const Address& from) {
  const Address before = std::exchange(sender_, from);
  if (before != from && before != Address{}) contested_at_ = now;
}

void Decoder::add(io::Chunk datagram) {
  if (datagram.join == io::Join::kNewSender) {
    stream_.reset();
    recent_ = io::RecentPackets(10s);
  }
  const LocalTime now = datagram.arrived;
  const std::optional<io::RtpPacket> packet = io::parse_rtp(datagram.bytes);
  const bool is_media = packet && packet->carries_transport_stream();
  // A slow path's copy could bear a number that has come round again.
  if (is_media && recent_.is_copy(now, *packet)) {
    if (stream_) rebuilt_.erase(place_of(packet->sequence));
    return;
  }
  const std::optional<Place> place = is_media ? follow(datagram, *packet) : std::nullopt;
  if (place) known_.emplace(*place, Known{now, datagram.bytes});
  hold(place.value_or(newest_), std::move(datagram));
  if (place) repair_around(now, *place);
}

Decoder::Place Decoder::place_of(std::uint16_t sequence) const {
  return newest_ + static_cast<std::int16_t>(sequence - stream_->sequence);
}

std::optional<Decoder::Place> Decoder::follow(const io::Chunk& datagram,
                                              const io::RtpPacket& packet) {
  const LocalTime now = datagram.arrived;
  const Duration silence = stream_ ? now - stream_->heard : kForever;
  // One from before the first fills no hole, and so must not overtake what is held.
  const bool fits = stream_ && packet.source == stream_->source &&
                    place_of(packet.sequence) >= stream_->first &&
                    std::abs(place_of(packet.sequence) - newest_) <= kMostApart;
  if (stream_) stream_->is_interrupted = !fits;
  if (!fits && silence < kSilenceToYield) return std::nullopt;
  // Copies have been dropped, so a number that comes twice shows a sender that counts afresh.
  if (!fits || silence > kLongestPause || known_.contains(place_of(packet.sequence))) {
    begin_stream(now, packet);
    return newest_;
  }
  // A third slower than real time, so that the change never looks like a pause.
  delay_ = std::min(wanted_delay_, delay_ + (std::clamp<Duration>(silence, 0s, 80ms) / 2));
  if (silence > kPause) stream_->resumed = now;
  stream_->heard = now;
  const Place place = place_of(packet.sequence);
  if (place > newest_) {
    newest_ = place;
    stream_->sequence = packet.sequence;
  }
  return place;
}

void Decoder::begin_stream(LocalTime now, const io::RtpPacket& packet) {
  // The leap keeps the places of the two streams apart, and is no loss to wait for.
  newest_ += 2 * kMostApart;
  stream_ = {.source = packet.source,
             .payload_type = packet.payload_type,
             .sequence = packet.sequence,
             .first = newest_,
             .began = now,
             .heard = now,
             .resumed = now};
  known_.clear();
  pending_.clear();
  origins_.clear();
}

void Decoder::hold(Place place, io::Chunk datagram) {
  datagram.arrived += delay_;
  // One that fills a hole belongs no later than the one behind it.
  const auto behind = held_.upper_bound(place);
  if (behind != held_.end()) datagram.arrived = std::min(datagram.arrived, behind->second.arrived);
  held_bytes_ += cost_of(datagram);
  held_.emplace_hint(behind, place, std::move(datagram));
}

void Decoder::add_fec(LocalTime arrived, const Address& from, ByteView datagram) {
  std::optional<Packet> packet = parse_packet(datagram);
  if (!packet || packet->step * packet->count > kLargestMatrix) {
    warning_ = fmt::format("what {} sends to an FEC port is not SMPTE 2022-1", from.to_string());
    return;
  }
  fec_heard_ = arrived;
  if (!stream_ || stream_->is_interrupted || arrived < stream_->began ||
      arrived - stream_->heard > kLongestPause) {
    return;
  }
  Pending fec{.first = place_of(packet->first), .packet = *std::move(packet), .from = from};
  if (fec.first > newest_ + kMostApart) return;
  if (origins_.size() == kMostOrigins && !origins_.contains(from)) {
    origins_.erase(std::ranges::min_element(
        origins_, {}, [](const auto& origin) { return origin.second.heard; }));
  }
  origins_[from].heard = arrived;
  std::vector<Place> repaired;
  const bool is_used_up = use(arrived, fec, repaired);
  if (trusts(arrived, from)) learn_delay(arrived, fec);
  if (!is_used_up) pending_.push_back(std::move(fec));
  if (pending_.size() > kMostPending) pending_.pop_front();
  for (const Place place : repaired) repair_around(arrived, place);
}

void Decoder::learn_delay(LocalTime arrived, const Pending& fec) {
  // A repair may need the others of its row first, and with those the last column of the matrix.
  const Place row = fec.packet.is_row ? 0 : fec.packet.step - 1;
  const auto oldest = known_.lower_bound(fec.first - row);
  if (oldest == known_.end() || oldest->second.arrived < stream_->resumed) return;
  const Duration lateness = arrived - oldest->second.arrived - kMostHeldBack;
  if (lateness <= std::max(needed_, wanted_delay_)) return;
  // One stall of the encoder must not cost latency for good, so it takes two separate waits.
  std::erase_if(waits_, [&](const Wait& wait) { return wait.ended < arrived - kWaitsRecurWithin; });
  Duration needed{};
  for (const Wait& wait : waits_) {
    if (wait.ended <= oldest->second.arrived) needed = std::min(wait.lateness, lateness);
  }
  if (waits_.empty() || lateness > waits_.back().lateness + 1ms) {
    waits_.push_back({arrived, lateness});
  }
  if (needed <= std::max(needed_, wanted_delay_)) return;
  needed_ = needed;
  if (learns_) {
    // With some to spare, since a variable rate would otherwise raise it again and again.
    const Duration ample = needed + ((needed + kMostHeldBack) / 4);
    wanted_delay_ =
        std::min<Duration>(std::chrono::ceil<std::chrono::milliseconds>(ample), kMostLearnedDelay);
  }
  if (needed <= wanted_delay_) return;
  warning_ = fmt::format(
      "its FEC comes too late to repair every loss; have the sender use a smaller matrix, or set "
      "latency={}ms",
      ((needed / 100ms) + 1) * 100);
}

void Decoder::repair_around(LocalTime now, Place place) {
  if (pending_.empty()) return;
  for (std::vector<Place> fresh{place}; !fresh.empty();) {
    const Place next = fresh.back();
    fresh.pop_back();
    for (auto fec = pending_.begin(); fec != pending_.end();) {
      fec = fec->protects(next) && use(now, *fec, fresh) ? pending_.erase(fec) : std::next(fec);
    }
  }
}

bool Decoder::use(LocalTime now, Pending& fec, std::vector<Place>& repaired) {
  std::optional<Place> lacking;
  for (Place place = fec.first; place <= fec.last(); place += fec.packet.step) {
    if (!known_.contains(place) && std::exchange(lacking, place)) return false;
  }
  if (lacking && !trusts(now, fec.from)) return false;
  Parity& parity = fec.packet.parity;
  for (Place place = fec.first; place <= fec.last(); place += fec.packet.step) {
    if (place == lacking) continue;
    const ByteView datagram = known_.at(place).datagram;
    parity.add(datagram.first(kRtpBytes), datagram.subspan(kRtpBytes));
  }
  const bool is_sound = lacking ? rebuild(now, *lacking, parity) : parity.is_zero();
  if (lacking && is_sound) repaired.push_back(*lacking);
  if (const auto origin = origins_.find(fec.from); origin != origins_.end()) {
    if (!lacking || !is_sound) origin->second.has_passed = is_sound;
    if (!is_sound) origin->second.failed = now;
  }
  if (!is_sound) {
    warning_ = fmt::format("the FEC from {} does not fit the stream, and is not used",
                           fec.from.to_string());
  }
  return true;
}

bool Decoder::trusts(LocalTime now, const Address& from) const {
  const auto origin = origins_.find(from);
  if (origin == origins_.end() || origin->second.failed > now - kDistrustFor) return false;
  // Under some patterns of loss no row or column is ever whole, so one sender needs no proof. It
  // has one origin for its columns and one for its rows at most.
  const bool is_alone =
      contested_at_ < now - kDistrustFor && from.ip == sender_.ip && origins_.size() <= 2;
  return origin->second.has_passed || (is_alone && origin->second.failed == kLongAgo);
}

bool Decoder::rebuild(LocalTime now, Place place, const Parity& parity) {
  const auto sequence = static_cast<std::uint16_t>(stream_->sequence + (place - newest_));
  std::optional<Bytes> datagram = parity.remainder(sequence, stream_->source);
  const auto packet = datagram ? io::parse_rtp(*datagram) : std::nullopt;
  if (!packet || packet->payload_type != stream_->payload_type ||
      !packet->carries_transport_stream()) {
    return false;
  }
  // The original may still come.
  recent_.is_copy(now, *packet);
  const auto behind = known_.upper_bound(place);
  known_.emplace(place, Known{behind != known_.end() ? behind->second.arrived : now, *datagram});
  if (place > newest_) {
    newest_ = place;
    stream_->sequence = sequence;
  }
  if (place > std::max(released_, stream_->first)) {
    rebuilt_.emplace(place, now);
    hold(place, {.arrived = now, .bytes = *std::move(datagram)});
  }
  return true;
}

bool Decoder::hears_fec(LocalTime now) const { return fec_heard_ > now - kFecGoneAfter; }

bool Decoder::is_waiting() const {
  const Place lacking = held_.empty() ? 0 : held_.begin()->first - released_ - 1;
  return lacking > 0 && lacking < kMostApart;
}

LocalTime Decoder::next_wake() const {
  if (held_.empty()) return kNever;
  return held_.begin()->second.arrived + (is_waiting() ? kMostHeldBack : 0s);
}

void Decoder::advance(LocalTime now) {
  while (next_wake() <= now || held_bytes_ > kMostHeldBytes) {
    auto first = held_.extract(held_.begin());
    io::Chunk& chunk = first.mapped();
    held_bytes_ -= cost_of(chunk);
    released_ = std::max(released_, first.key());
    chunk.arrived = released_at_ = std::max(released_at_, std::min(chunk.arrived, now));
    deliver_(std::move(chunk));
  }
  for (; !rebuilt_.empty() && rebuilt_.begin()->second + kLongestPause <= now; ++repaired_) {
    rebuilt_.erase(rebuilt_.begin());
  }
  // FEC that protects only what has been passed on can still repair what another needs.
  known_.erase(known_.begin(), known_.lower_bound(released_ - kMostApart));
  while (!pending_.empty() && pending_.front().last() < released_ - kLargestMatrix) {
    pending_.pop_front();
  }
}

}  // namespace lockstep::fec
