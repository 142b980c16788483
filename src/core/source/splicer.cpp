#include "core/source/splicer.h"

#include <algorithm>
#include <utility>

#include "core/base/codec.h"
#include "core/base/ensure.h"

namespace lockstep {
namespace {

constexpr Duration kPausePeriod = 250ms;
/// A host's own scheduling makes shorter pauses in any input.
constexpr Duration kShortestSilence = 20ms;

bool goes_straight_on(const PacketLog& input, PacketLog::Serial next, size_t lacked) {
  return lacked == 0 && !input[next].break_before;
}

}  // namespace

void Splicer::handle_bytes(LocalTime now, LocalTime arrived, ByteView bytes, Duration doubt) {
  const Duration pause = arrived - std::exchange(last_arrival_, arrived);
  if (!patience_ || !is_whole_packets(bytes)) {
    stand_aside(now);
    output_.handle_bytes(now, arrived, bytes, doubt);
    return;
  }
  // A counter misses one loss in 16, but a loss that long nearly always leaves a pause.
  const bool is_late = pause > longest_usual_pause();
  bool jumps = false;
  ts::for_each_packet(bytes, [&](const ts::Packet& packet) {
    jumps |= !own_counters_.is_followed_by(packet);
    own_counters_.note(packet);
  });
  if (!jumps && !break_) note_pause(arrived, pause);
  if ((jumps || is_late) && may_hide_loss_ && !break_) break_ = PacketLog::Break{};
  if (!bytes.empty()) own_.add_datagram(bytes, arrived, doubt, std::exchange(break_, {}));
  // Behind a break there is nothing to do for each datagram that advance() cannot do for all.
  if (own_place_.next + (bytes.size() / ts::kPacketBytes) == own_.end()) advance(now);
}

void Splicer::handle_loss(LocalTime now, size_t most_bytes) {
  if (!break_) break_ = PacketLog::Break{};
  break_->lost_bytes = std::min(break_->lost_bytes + most_bytes, kUnknownLoss);
  if (!patience_) stand_aside(now);
}

void Splicer::handle_restart(LocalTime now, InputSender sender) {
  break_ = {.new_sender = sender};
  may_hide_loss_ = sender.may_hide_loss;
  if (!patience_) stand_aside(now);
}

void Splicer::set_patience(LocalTime now, std::optional<Duration> patience) {
  patience_ = patience;
  if (!patience_) stand_aside(now);
}

void Splicer::stand_aside(LocalTime now) {
  if (!own_.is_empty() || !passed_.is_empty()) {
    while (has_own()) pass_own_run(now);
    for (PacketLog* log : {&own_, &borrowed_, &passed_}) log->clear();
    own_counters_ = passed_counters_ = {};
  }
  if (break_) pass_break(now, *std::exchange(break_, {}), 0);
}

void Splicer::note_pause(LocalTime arrived, Duration pause) {
  if (arrived >= period_end_) {
    std::ranges::rotate(pauses_, pauses_.end() - 1);
    pauses_.front() = {};
    period_end_ = arrived + kPausePeriod;
  }
  pauses_.front() = std::max(pauses_.front(), pause);
}

Duration Splicer::longest_usual_pause() const {
  return std::max(kShortestSilence, *std::min_element(pauses_.begin() + 1, pauses_.end()) * 3 / 2);
}

bool Splicer::is_silent(LocalTime now) const { return now > last_arrival_ + longest_usual_pause(); }

void Splicer::advance(LocalTime now) {
  while (patience_) {
    find_own_place(now);
    if (has_own() && goes_straight_on(own_, own_place_.next, own_place_.lacked)) {
      pass_own_run(now);
      continue;
    }
    if (!is_held_up(now)) break;
    find_borrowed_place();
    const std::optional<Leg> leg = next_leg(now);
    if (!leg || (leg == Leg::kBorrowed && is_borrowed_early(now))) break;
    if (leg == Leg::kOwn) {
      // A loan that has not reached our own input in time leaves a hole, which counters can miss.
      const bool has_given_up = now >= own_[own_place_.next].arrived + *patience_;
      if (has_given_up && patience_ > 0ms) gave_up_at_ = now;
      if (has_given_up) after_hole_ = passed_.end();
      if (has_given_up && may_hide_loss_ && own_place_.lacked > 0)
        output_.handle_loss(now, kUnknownLoss);
      pass_own_run(now);
    } else {
      pass_borrowed_run(now);
    }
  }
  own_.trim(own_place_.next);
  passed_.trim(passed_.end());
  borrowed_.trim(borrowed_.end());
}

std::optional<Splicer::Place> Splicer::place_of(const PacketLog& input) const {
  if (input.is_empty()) return std::nullopt;
  for (Serial matched = passed_.end(); matched > passed_.begin(); --matched) {
    const std::optional<Serial> found = input.find(passed_[matched - 1].fingerprint);
    if (!found || !passed_.marks_a_place(matched - 1)) continue;
    return follow_on(input, {*found + 1, passed_.end() - matched});
  }
  return std::nullopt;
}

Splicer::Place Splicer::follow_on(const PacketLog& input, Place place) const {
  while (place.next < input.end()) {
    const PacketLog::Entry& entry = input[place.next];
    const size_t hole = entry.break_before ? entry.break_before->lost_bytes / ts::kPacketBytes : 0;
    if (place.lacked <= hole) break;
    size_t behind = std::min<size_t>(place.lacked - hole, passed_.end() - passed_.begin());
    // A hole of unknown size ends where the output goes on from a break with the same packet, as
    // with the tables of a restarted encoder, which mark no place.
    const bool is_unmeasured = entry.break_before && hole == 0;
    const auto fits = [&](const PacketLog::Entry& passed) {
      return passed.fingerprint == entry.fingerprint && (passed.break_before || !is_unmeasured);
    };
    while (is_unmeasured && behind > 1 && !fits(passed_[passed_.end() - behind])) --behind;
    if (!fits(passed_[passed_.end() - behind])) break;
    place = {place.next + 1, behind - 1};
  }
  return place;
}

void Splicer::find_own_place(LocalTime now) {
  if (own_place_.lacked == 0 || !has_own()) return;
  const std::optional<Place> found = place_of(own_);
  if (!found || found->next <= own_place_.next) return;
  if (own_place_.lacked > found->lacked + (found->next - own_place_.next)) mended_at_ = now;
  own_place_ = *found;
}

void Splicer::find_borrowed_place() {
  if (borrowed_place_ && borrowed_place_->next <= borrowed_.begin()) borrowed_place_.reset();
  if (borrowed_place_ && borrowed_place_->lacked == 0) return;
  const std::optional<Place> found = place_of(borrowed_);
  if (found && (!borrowed_place_ || found->next > borrowed_place_->next)) borrowed_place_ = found;
}

std::optional<Splicer::Leg> Splicer::next_leg(LocalTime now) const {
  const std::optional<Place>& theirs = borrowed_place_;
  // A loan that is still in a hole which we have given up on would take the output back.
  if (theirs && theirs->next < borrowed_.end() && passed_.end() > after_hole_ + theirs->lacked) {
    if (!has_own() || goes_straight_on(borrowed_, theirs->next, theirs->lacked))
      return Leg::kBorrowed;
    // Both inputs have a break here, so the one that goes on sooner comes first.
    if (own_[own_place_.next].fingerprint == borrowed_[theirs->next].fingerprint) return Leg::kOwn;
    const Evidence own = weigh(own_, own_place_, borrowed_[theirs->next].fingerprint);
    const Evidence other = weigh(borrowed_, *theirs, own_[own_place_.next].fingerprint);
    if (other > own) return Leg::kBorrowed;
    if (own > Evidence::kNone) return Leg::kOwn;
  }
  if (has_own() && now >= own_[own_place_.next].arrived + patience_.value()) return Leg::kOwn;
  return std::nullopt;
}

Splicer::Evidence Splicer::weigh(const PacketLog& input, Place place, Fingerprint rival) const {
  if (input.find(rival) >= place.next) return Evidence::kReachesTheOther;
  PacketCounters counters = passed_counters_;
  for (Serial serial = place.next; serial < input.end(); ++serial) {
    if (!counters.is_followed_by(input[serial].packet())) return Evidence::kNone;
    counters.note(input[serial].packet());
    if (input[serial].ends_datagram) break;
  }
  return place.lacked > 0 ? Evidence::kFitsAfterItsHole : Evidence::kFitsTheCounters;
}

void Splicer::pass_own_run(LocalTime now) {
  Serial& next = own_place_.next;
  if (const auto& gap = own_[next].break_before) pass_break(now, *gap, own_place_.lacked);
  own_place_.lacked = 0;
  do {
    pass(now, own_[next++]);
    if (borrowed_place_) ++borrowed_place_->lacked;
  } while (next < own_.end() && !own_[next].break_before);
}

LocalTime Splicer::borrowed_arrival() const {
  const auto [next, lacked] = borrowed_place_.value();
  ensure(!passed_.is_empty(), "a loan goes on from a packet that has been passed on");
  // The step spans any hole in the other's input, so it counts from where that began.
  const Serial common = passed_.end() - std::min(lacked + 1, passed_.end() - passed_.begin());
  const Duration step = borrowed_[next].arrived - borrowed_[next - 1].arrived;
  return std::min((lacked == 0 ? passed_arrival_ : passed_[common].arrived) + step,
                  has_own() ? own_[own_place_.next].arrived : kNever);
}

void Splicer::pass_borrowed_run(LocalTime now) {
  Place& theirs = borrowed_place_.value();
  if (const auto& gap = borrowed_[theirs.next].break_before) pass_break(now, *gap, theirs.lacked);
  Serial& next = theirs.next;
  bool has_met_own = false;
  do {
    PacketLog::Entry entry = borrowed_[next];
    entry.arrived = borrowed_arrival();
    theirs.lacked = 0;
    has_met_own = own_.find(entry.fingerprint) >= own_place_.next;
    pass(now, entry);
    ++own_place_.lacked;
    ++next;
  } while (next < borrowed_.end() && !borrowed_[next].break_before && !has_met_own &&
           !is_borrowed_early(now));
  flush(now);
}

void Splicer::pass_break(LocalTime now, const PacketLog::Break& gap, size_t filled_packets) {
  if (gap.new_sender) output_.handle_restart(now, *gap.new_sender);
  const size_t filled = filled_packets * ts::kPacketBytes;
  if (gap.lost_bytes > filled) output_.handle_loss(now, gap.lost_bytes - filled);
}

void Splicer::pass(LocalTime now, PacketLog::Entry entry) {
  passed_arrival_ = entry.arrived = std::max(passed_arrival_, entry.arrived);
  passed_.add(entry);
  passed_counters_.note(entry.packet());
  Writer(datagram_).raw(entry.bytes);
  if (entry.ends_datagram) flush(now);
}

void Splicer::flush(LocalTime now) {
  if (datagram_.empty()) return;
  output_.handle_bytes(now, passed_arrival_, datagram_, passed_[passed_.end() - 1].doubt);
  datagram_.clear();
}

std::vector<Fingerprint> Splicer::landmarks() const {
  std::vector<Fingerprint> found;
  for (Serial back = 1; back <= passed_.end() - passed_.begin(); ++back) {
    if (!passed_.marks_a_place(passed_.end() - back)) continue;
    found.push_back(passed_[passed_.end() - back].fingerprint);
    back = (2 * back) + 6;
  }
  return found;
}

}  // namespace lockstep
