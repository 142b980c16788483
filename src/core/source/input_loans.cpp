#include "core/source/input_loans.h"

#include <algorithm>
#include <ranges>

#include "core/base/codec.h"

namespace lockstep {
namespace {

constexpr Duration kLookEvery = 200ms;
constexpr Duration kAskEvery = 10ms;
/// A loan outlasts its need by this much at each end, so that losses in a row cost one round trip.
constexpr Duration kLinger = 150ms;
constexpr Duration kLenderGoneAfter = 4 * kLookEvery;
/// Sources speak several times in this, and one that has not is not worth waiting for.
constexpr Duration kLenderSilentAfter = 2 * kLookEvery;
/// Legs may be 150 ms apart, and asking takes a round trip.
constexpr Duration kLongestWait = 230ms;
/// A longer outage is no mere loss, and a whole feed should not cross between the sources for long.
constexpr Duration kInputLostAfter = 500ms;
constexpr Duration kMeasureRoomEvery = 1s;
/// For a loan with its repairs, and as much again for the relays' bursts.
constexpr double kFeedsOfRoom = 2;
constexpr size_t kPacketsInMessage = 6;
constexpr size_t kMaxMissingRanges = 32;
constexpr size_t kMostTimed = 16;
constexpr size_t kMaxEarlyMessages = 10'000;
static_assert((kPacketsInMessage * ts::kPacketBytes) + 78 <= kSafeMessageBytes);

bool is_reading(LocalTime time) {
  constexpr Duration kLongestUptime = 50 * 365 * 24h;
  return time > LocalTime{-kLongestUptime} && time < LocalTime{kLongestUptime};
}

/// A loan stops there, since nothing shows that a new sender has the borrower's muxer.
PacketLog::Serial end_of_sender(const PacketLog& input, PacketLog::Serial next) {
  for (next = std::max(next, input.begin()); next < input.end(); ++next) {
    if (const auto* gap = input[next].break_before; gap != nullptr && gap->new_sender) break;
  }
  return next;
}

/// That of the datagram with the first packet of a picture from `next` on.
PacketLog::Serial end_of_sample(const PacketLog& input, PacketLog::Serial next) {
  bool has_picture = false;
  for (next = std::max(next, input.begin()); next < input.end(); ++next) {
    has_picture |= input[next].is_anchored;
    if (has_picture && input[next].ends_datagram) return next + 1;
  }
  return next;
}

/// From the earliest of some times to the latest.
class Spread {
 public:
  void add(Duration time) {
    least_ = std::min(least_, time);
    most_ = std::max(most_, time);
  }
  [[nodiscard]] Duration length() const { return most_ - least_; }

 private:
  Duration least_ = Duration::max();
  Duration most_ = Duration::min();
};

}  // namespace

void InputLoans::handle_message(LocalTime now, NodeId from, ByteView message) {
  if (is_cold_) return;
  if (shares_stream_with(from)) lender_->heard_at = now;
  const auto type = static_cast<SourceMessage>(message[0]);
  const ByteView body = message.subspan(1);
  if (type == SourceMessage::kAskForInput) {
    if (const auto request = decode_body<Request>(body)) handle_request(now, from, *request);
  } else if (type == SourceMessage::kInput) {
    if (auto packets = decode_body<Packets>(body)) handle_packets(now, from, *std::move(packets));
  }
}

void InputLoans::handle_request(LocalTime now, NodeId from, const Request& request) {
  const auto answer = [&](std::optional<LocalTime> has_more_since = {}) {
    Packets packets{.arrived = request.sent, .has_more_since = has_more_since};
    for (const Fingerprint trail : request.to_time | std::views::take(kMostTimed)) {
      if (const std::optional<PacketLog::Timing> own = splicer_.own().time_proof(trail))
        packets.arrivals.push_back({trail, own->arrived});
    }
    links_.send(now, from, encode_message(SourceMessage::kInput, packets));
  };
  if (!request.loan) {
    const auto is_known = [this](Fingerprint proof) { return splicer_.own().knows_proof(proof); };
    if (std::ranges::none_of(request.landmarks, is_known)) return;
    // That shows the same stream as well as an answer would, which comes only after its numbers.
    if (!lender_) lender_ = Lender{.id = from, .answered_at = now, .heard_at = now};
    answer();
    return;
  }
  const PacketLog& own = splicer_.own();
  std::optional<Serial> place;
  for (const Fingerprint landmark : request.landmarks)
    place = std::max(place, own.find_trail(landmark));
  if (const auto known = lending_.find(from);
      known == lending_.end() || known->second.id != request.loan) {
    if (!place) return;
    lending_[from] = {.id = *request.loan, .start = *place, .next = *place};
  }
  Lending& loan = lending_[from];
  loan.asked_at = now;
  loan.has_lost_input = request.has_lost_input;
  loan.sampled_from.reset();
  if (request.wants_only_sample) loan.sampled_from = place.value_or(loan.start) + 1;
  for (const Range& range : request.missing | std::views::take(kMaxMissingRanges)) {
    lend(now, from, loan, {range.first, std::min(range.end, loan.next)});
  }
  if (!loan.sampled_from) return answer();
  lend_on(now, from, loan);
  const Serial next = std::max(loan.next, own.begin());
  answer(next < own.end() ? std::optional(own[next].arrived) : std::nullopt);
}

void InputLoans::lend_on(LocalTime now, NodeId to, Lending& loan) {
  const PacketLog& own = splicer_.own();
  const Serial most = loan.sampled_from ? end_of_sample(own, *loan.sampled_from) : own.end();
  const Serial end = std::max(loan.next, std::min(most, end_of_sender(own, loan.next)));
  lend(now, to, loan, {loan.next, end});
  loan.next = end;
}

void InputLoans::lend(LocalTime now, NodeId to, const Lending& loan, Range range) {
  // The borrower would take a slate for the match.
  if (!has_room_ || splicer_.is_on_slate()) return;
  const PacketLog& own = splicer_.own();
  const std::uint64_t sent_before = links_.wire_bytes_sent();
  for (Serial next = std::max(range.first, own.begin()); next < range.end;) {
    Packets packets{loan.id, loan.start, next, own.trail_before(next), own[next].arrived};
    if (const auto* gap = own[next].break_before) {
      packets.lost_bytes_before = static_cast<std::uint32_t>(gap->lost_bytes);
      packets.is_loss_exact = gap->is_exact;
    }
    do {
      Writer(packets.bytes).raw(own[next++].bytes);
    } while (!own[next - 1].ends_datagram && next < range.end &&
             packets.bytes.size() < kPacketsInMessage * ts::kPacketBytes);
    packets.ends_datagram = own[next - 1].ends_datagram;
    packets.may_hide_loss = splicer_.may_hide_loss();
    links_.send(now, to, encode_message(SourceMessage::kInput, packets));
  }
  bytes_not_to_count_ += links_.wire_bytes_sent() - sent_before;
}

void InputLoans::handle_packets(LocalTime now, NodeId from, Packets packets) {
  if (!lender_) lender_ = Lender{from};
  if (lender_->id != from || !ts::is_whole_packets(packets.bytes) || !is_reading(packets.arrived))
    return;
  lender_->answered_at = lender_->heard_at = now;
  if (packets.bytes.empty() && packets.arrived <= now && packets.arrived > now - kLenderGoneAfter)
    lender_->round_trip = now - packets.arrived;
  if (!lender_->borrowing) return;

  Borrowing& loan = *lender_->borrowing;
  loan.is_timed |= measure_lag(packets.arrivals);
  if (packets.has_more_since && is_reading(*packets.has_more_since) &&
      packets.arrived >= loan.began)
    loan.lender_has_more_since = packets.has_more_since;
  if (loan.id == packets.loan) {
    // A loan that lapsed in a blackout begins again further on.
    if (packets.start > loan.next) {
      loan.next = packets.start;
      splicer_.borrowed().clear();
    }
    if (loan.early.size() < kMaxEarlyMessages)
      loan.early.try_emplace(packets.first, std::move(packets));
  }
  while (loan.is_timed && take_datagram(loan)) {
  }
}

// Either input may have been held up, even for most of its log, so each is taken where it was the
// most punctual by the stamps. But ours may have become later for good, which only the newest
// picture shows, and a loan must not go on from there any earlier.
bool InputLoans::measure_lag(const std::vector<Arrival>& theirs) {
  std::optional<ts::Ticks> first_stamp;
  LocalTime own_best = kNever;
  LocalTime their_best = kNever;
  Duration newest{};
  Spread own_spread;
  Spread their_spread;
  Spread stamp_spread;
  for (const auto& [trail, time] : theirs) {
    const std::optional<PacketLog::Timing> own = splicer_.own().time_proof(trail);
    if (!own || !is_reading(time)) continue;
    if (!first_stamp) first_stamp = own->stamp;
    const Duration after_first = ts::to_duration(ts::ticks_between(*first_stamp, own->stamp));
    own_best = std::min(own_best, own->arrived - after_first);
    their_best = std::min(their_best, time - after_first);
    newest = own->arrived - time;
    own_spread.add(own->arrived.time_since_epoch());
    their_spread.add(time.time_since_epoch());
    stamp_spread.add(after_first);
  }
  // If the lender had them all in one burst, none was punctual, and the loan would be dated early.
  if (!first_stamp ||
      their_spread.length() < std::min(own_spread.length(), stamp_spread.length()) / 2)
    return false;
  splicer_.set_lag_behind_loan(std::max(own_best - their_best, newest));
  return true;
}

bool InputLoans::take_datagram(Borrowing& loan) {
  loan.early.erase(loan.early.begin(), loan.early.lower_bound(loan.next));
  Bytes datagram;
  for (const auto& [first, part] : loan.early) {
    if (first != loan.next + (datagram.size() / ts::kPacketBytes) || part.bytes.empty()) break;
    Writer(datagram).raw(part.bytes);
    if (!part.ends_datagram) continue;
    const Packets& head = loan.early.begin()->second;
    std::optional<PacketLog::Break> gap;
    if (head.lost_bytes_before)
      gap = {.lost_bytes = *head.lost_bytes_before, .is_exact = head.is_loss_exact};
    splicer_.set_loan_may_hide_loss(head.may_hide_loss);
    splicer_.borrowed().go_on_from(head.trail);
    splicer_.borrowed().add_datagram(datagram, head.arrived, {}, gap);
    loan.next += datagram.size() / ts::kPacketBytes;
    return true;
  }
  return false;
}

void InputLoans::advance(LocalTime now, Duration latency, bool leads) {
  if (now >= measured_at_ + kMeasureRoomEvery) measure_room(now, leads);
  std::erase_if(lending_, [&](const auto& entry) { return now > entry.second.asked_at + kLinger; });
  for (auto& [borrower, loan] : lending_) lend_on(now, borrower, loan);
  if (lender_ && now > lender_->answered_at + kLenderGoneAfter) lender_.reset();
  const bool had_proof = std::exchange(has_proof_, splicer_.has_proof_of_stream());
  if (now >= next_look_ || (has_proof_ && !had_proof)) look_for_lenders(now);

  const bool may_answer = lender_ && now < lender_->heard_at + kLenderSilentAfter;
  const Duration patience = may_answer ? std::min(latency / 4, kLongestWait) : 0ms;
  splicer_.set_patience(now, has_other_source_ ? std::optional(patience) : std::nullopt);
  splicer_.advance(now);
  if (lender_) borrow(now, leads);
  if (!lender_ || !lender_->borrowing) splicer_.borrowed().clear();
}

void InputLoans::measure_room(LocalTime now, bool leads) {
  const std::uint64_t sent = links_.wire_bytes_sent();
  const auto bytes = static_cast<double>(sent - std::exchange(bytes_not_to_count_, sent));
  const double used_bps = 8 * bytes / to_seconds(now - std::exchange(measured_at_, now));
  has_room_ = !leads || !uplink_bps_ || used_bps + (kFeedsOfRoom * feed_bps_) <= *uplink_bps_;
}

void InputLoans::look_for_lenders(LocalTime now) {
  next_look_ = now + kLookEvery;
  has_other_source_ = false;
  for (const Peer* peer : links_.peers()) {
    if (peer->role() != Role::kSource) continue;
    has_other_source_ = true;
    links_.send(now, peer->id,
                encode_message(SourceMessage::kAskForInput,
                               Request{.landmarks = splicer_.proofs_of_stream(), .sent = now}));
  }
}

bool InputLoans::needs_all(LocalTime now, const Borrowing& loan) const {
  // The output's wait must have room for the sample, the loan and two rounds of its repair.
  if (!splicer_.has_only_paused() || 4 * (lender_->round_trip + kAskEvery) > splicer_.patience())
    return true;
  const std::optional<LocalTime>& more = loan.lender_has_more_since;
  return more && (splicer_.has_own() || !loan.is_timed || splicer_.is_overdue(now, *more));
}

void InputLoans::borrow(LocalTime now, bool leads) {
  std::optional<Borrowing>& loan = lender_->borrowing;
  const bool waits = splicer_.can_use_loan(now) && (leads || !has_lost_input());
  const auto wants_all = [&] { return now <= loan->needed_at + kLinger; };
  if (loan && loan->place != splicer_.place()) loan->lender_has_more_since.reset();
  if (loan && !wants_all() && (!waits || loan->place != splicer_.place())) loan.reset();
  if (waits) {
    // The time makes a name that no earlier loan has had, even before a restart.
    if (!loan)
      loan = Borrowing{static_cast<LoanId>(now.time_since_epoch() / 1us), now, splicer_.place()};
    if (needs_all(now, *loan)) loan->needed_at = now;
  }
  if (!loan || now < next_request_) return;
  next_request_ = now + kAskEvery;

  Request request{loan->id, splicer_.landmarks(), {}, has_lost_input(), now};
  request.wants_only_sample = !wants_all();
  // Our input has run again since a loan that lingers was timed, and may have moved.
  if (!loan->is_timed || !waits) request.to_time = splicer_.own().some_proofs();
  loan->asked_at.erase(loan->asked_at.begin(), loan->asked_at.lower_bound(loan->next));
  Serial held_until = loan->next;
  for (const auto& [first, packets] : loan->early) {
    if (request.missing.size() == kMaxMissingRanges) break;
    if (first > held_until) {
      // Twice in a round trip, so that one more loss costs half of one.
      LocalTime& asked_at = loan->asked_at.try_emplace(first, kLongAgo).first->second;
      if (now >= asked_at + (lender_->round_trip / 2)) {
        request.missing.push_back({held_until, first});
        asked_at = now;
      }
    }
    held_until = first + (packets.bytes.size() / ts::kPacketBytes);
  }
  links_.send(now, lender_->id, encode_message(SourceMessage::kAskForInput, request));
}

bool InputLoans::has_lost_input() const { return splicer_.borrowed_for() > kInputLostAfter; }

bool InputLoans::has_lost_its_input(NodeId source) const {
  const auto loan = lending_.find(source);
  return loan != lending_.end() && loan->second.has_lost_input;
}

}  // namespace lockstep
