#include "core/source/splicer.h"

#include <algorithm>
#include <utility>

#include "core/base/codec.h"
#include "core/base/frame.h"
#include "core/base/invariant.h"
#include "core/ledger/ledger.h"
#include "core/ts/keyframe_finder.h"

namespace lockstep {
namespace {

constexpr Duration kPausePeriod = 250ms;
/// A host's own scheduling makes shorter pauses in any input.
constexpr Duration kShortestSilence = 20ms;
/// Longer than from one picture to the next.
constexpr Duration kLongestUnvouched = 50ms;
/// After the wait for a loan, for a picture from which it is safe to go on.
constexpr Duration kLongestWaitForAnchor = 300ms;
/// An encoder may have made one keyframe, and go on with intra refresh.
constexpr Duration kLongestWaitAtCut = 10s;
/// A sender that has filled so many has filled the ones that were lost.
constexpr size_t kFullByHabit = 100;

bool goes_straight_on(const PacketLog& input, CopyPlace place) {
  return place.lacked == 0 && input[place.next].break_before == nullptr;
}

bool begins_picture(const PacketLog::Entry& entry) {
  return entry.is_anchored && entry.packet().starts_unit();
}

std::uint64_t content_of(const PacketLog::Entry& start) {
  return head_hash(start.packet()) -
         ts::pes_start(start.packet()).value_or(ts::PesStart{}).dts.value_or(0);
}

/// The loan has brought some of the pictures that a cut has leapt over, so their count is void.
InputSender after_loan(InputSender sender) {
  sender.skipped_frames = 0;
  return sender;
}

PacketLog::Break break_before(const PacketLog::Entry& entry) {
  return entry.break_before != nullptr ? *entry.break_before : PacketLog::Break{};
}

}  // namespace

void Splicer::handle_bytes(LocalTime now, LocalTime arrived, ByteView bytes, Duration doubt) {
  const Duration pause = arrived - std::exchange(last_arrival_, arrived);
  new_sender_at_ = std::min(new_sender_at_, arrived);
  heard_at_ = now - arrived > kShortestSilence / 2 ? now : arrived;
  if (!patience_ || !ts::is_whole_packets(bytes)) {
    stand_aside(now);
    output_.handle_bytes(now, arrived, bytes, doubt);
    return;
  }
  // A counter misses one loss in 16, but a loss that long nearly always leaves a pause.
  const bool is_late = pause > longest_usual_pause();
  if (is_late) held_up_at_ = arrived;
  bool jumps = false;
  bool has_video = false;
  bool is_padding = true;
  ts::for_each_packet(bytes, [&](const ts::Packet& packet) {
    jumps |= !own_counters_.is_followed_by(packet);
    own_counters_.note(packet);
    anchors_.note(packet);
    has_video |= anchors_.is_anchored(packet);
    is_padding &= packet.pid() == ts::kNullPid || !packet.has_payload();
  });
  full_datagrams_in_a_row_ = bytes.size() == kRtpPayloadBytes ? full_datagrams_in_a_row_ + 1 : 0;
  if (!jumps && !break_) note_pause(arrived, pause);
  if ((jumps || is_late) && may_hide_loss_ && !break_) break_ = {.is_only_pause = !jumps};
  if (jumps) jumped_at_ = arrived;
  const bool is_in_doubt = is_padding || (!has_video && arrived < jumped_at_ + kLossyFor);
  if (may_hide_loss_ && is_in_doubt && !break_ && patience_ > 0ms) {
    unvouched_.push_back({{bytes.begin(), bytes.end()}, arrived, doubt});
    return;
  }
  const bool was_clear = !has_own();
  log_unvouched(jumps && !is_late);
  if (break_ && full_datagrams_in_a_row_ < kFullByHabit) break_->is_exact = false;
  if (!bytes.empty()) own_.add_datagram(bytes, arrived, doubt, std::exchange(break_, {}));
  // Behind a break there is nothing to do for each datagram that advance() cannot do for all.
  // But an overloaded host reads seconds of input in one turn, and the logs must not hold it all.
  if (was_clear || arrived > own_[own_place_.next].arrived + *patience_ + kLongestWaitForAnchor)
    advance(now);
}

void Splicer::log_unvouched(bool follows_break) {
  for (const auto& [bytes, arrived, doubt] : std::exchange(unvouched_, {})) {
    own_.add_datagram(bytes, arrived, doubt,
                      follows_break ? std::optional(PacketLog::Break{}) : std::nullopt);
  }
}

void Splicer::handle_loss(LocalTime now, size_t most_bytes) {
  if (!break_) break_ = PacketLog::Break{};
  break_->lost_bytes = std::min(break_->lost_bytes + most_bytes, kUnknownLoss);
  break_->is_exact = break_->lost_bytes < kUnknownLoss && !break_->new_sender;
  if (!patience_) stand_aside(now);
}

void Splicer::handle_restart(LocalTime now, InputSender sender) {
  log_unvouched(false);
  // The other source's slate is the same file, and a loan must not go on from there.
  if (is_on_slate_) stand_aside(now);
  break_ = {.new_sender = sender};
  new_sender_at_ = kNever;
  may_hide_loss_ = sender.may_hide_loss;
  is_on_slate_ = sender.is_slate;
  if (!sender.under_way) anchors_ = {};
  if (!patience_) stand_aside(now);
}

void Splicer::set_patience(LocalTime now, std::optional<Duration> patience) {
  if (patience_ > 0ms && patience == 0ms) gave_up_at_ = now;
  patience_ = patience;
  if (!patience_) stand_aside(now);
}

void Splicer::stand_aside(LocalTime now) {
  log_unvouched(false);
  if (!own_.is_empty() || !passed_.is_empty()) {
    for (find_own_place(now); has_own(); find_own_place(now)) pass_own_run(now);
    for (PacketLog* log : {&own_, &borrowed_, &passed_}) log->clear();
    own_counters_ = passed_counters_ = {};
    borrowed_place_.reset();
  }
  if (break_) pass_break(now, *std::exchange(break_, {}));
  cut_.reset();
  is_loan_ready_ = false;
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

bool Splicer::is_silent(LocalTime now) const { return now > heard_at_ + longest_usual_pause(); }

bool Splicer::has_only_paused() const {
  return own_place_.lacked == 0 &&
         (has_own() ? break_before(own_[own_place_.next]).is_only_pause : !break_);
}

bool Splicer::is_overdue(LocalTime now, LocalTime others_arrival) const {
  return now > others_arrival + lag_behind_loan_ + kShortestSilence;
}

void Splicer::advance(LocalTime now) {
  if (!unvouched_.empty() &&
      (is_silent(now) || now >= unvouched_.front().arrived + kLongestUnvouched)) {
    log_unvouched(false);
  }
  is_loan_ready_ = false;
  while (patience_) {
    find_own_place(now);
    if (has_own() && goes_straight_on(own_, own_place_)) {
      pass_own_packets(now);
      continue;
    }
    if (!has_own() && !is_silent(now)) break;
    find_borrowed_place();
    is_loan_ready_ = !has_own() && borrowed_start();
    const std::optional<Leg> leg = next_leg(now);
    if (!leg || (leg == Leg::kBorrowed && is_borrowed_early(now))) break;
    if (leg == Leg::kOwn) {
      if (now >= own_[own_place_.next].arrived + *patience_ && patience_ > 0ms) gave_up_at_ = now;
      pass_own_run(now);
    } else if (leg == Leg::kOwnAfterPause) {
      pass_own_packets(now);
    } else {
      pass_borrowed_run(now);
    }
  }
  ENSURE_IN_TESTS(own_place_.next >= own_.begin() && own_place_.next <= own_.end(),
                  "the input's log holds all that has yet to be passed on");
  own_.trim(own_place_.next);
  passed_.trim(passed_.end());
  borrowed_.trim(borrowed_.end());
}

void Splicer::find_own_place(LocalTime now) {
  if (!has_own()) return;
  if (own_place_.lacked == 0) {
    if (is_own_unplaced_ || break_before(own_[own_place_.next]).new_sender) skip_lent_pictures();
    return;
  }
  const CopyPlace found = find_place(own_, passed_, own_place_).value();
  if (own_place_.lacked > found.lacked + (found.next - own_place_.next)) mended_at_ = now;
  own_place_ = found;
  if (own_place_.lacked > 0) skip_lent_pictures();
}

void Splicer::skip_lent_pictures() {
  for (Serial serial = own_place_.next; serial < own_.end(); ++serial) {
    if (!begins_picture(own_[serial])) continue;
    auto lent = std::ranges::find(lent_, head_hash(own_[serial].packet()), &LentPicture::head);
    // Only its stamp names a picture that recurs, as a still does.
    const std::uint64_t content = content_of(own_[serial]);
    if (lent == lent_.end() && std::ranges::count(lent_, content, &LentPicture::content) == 1)
      lent = std::ranges::find(lent_, content, &LentPicture::content);
    // It may also lie in a hole that the loan has leapt over.
    if (lent == lent_.end() && !(own_place_.lacked > 0 && is_among(passed_, own_[serial])))
      continue;
    for (; own_place_.next <= serial; ++own_place_.next) {
      if (const auto sender = break_before(own_[own_place_.next]).new_sender)
        skipped_sender_ = sender;
    }
    if (lent == lent_.end()) continue;
    // It may be another muxer's, so its next packet is not known to follow.
    own_place_.lacked = std::max<size_t>(passed_.end() - lent->serial - 1, 1);
    own_reached_ = lent->arrived;
    lent_.erase(lent_.begin(), lent + 1);
  }
}

void Splicer::find_borrowed_place() {
  if (borrowed_place_ && borrowed_place_->next <= borrowed_.begin()) borrowed_place_.reset();
  borrowed_place_ = find_place(borrowed_, passed_, borrowed_place_);
}

bool Splicer::is_at_cut_without_silence() const {
  if (!has_own() || own_place_.lacked != 0) return false;
  const PacketLog::Entry& next = own_[own_place_.next];
  return break_before(next).new_sender.value_or(InputSender{}).is_cut &&
         next.arrived <= passed_arrival_ + longest_usual_pause();
}

std::optional<Splicer::Leg> Splicer::next_leg(LocalTime now) const {
  // Such a cut leaves no time for the pictures that it leaps over.
  if (is_at_cut_without_silence()) return Leg::kOwn;
  const std::optional<CopyPlace>& theirs = borrowed_place_;
  const Duration overdue =
      has_own() ? now - own_[own_place_.next].arrived - patience_.value() : -kForever;
  // The loan may never meet such a sender, so after the wait it only ends the picture at hand.
  // It does so at once if that sender has begun the same picture. The loan might otherwise keep
  // just ahead of it for good, and the wait never end.
  const bool has_caught_up = skipped_sender_ && lent_.empty();
  const bool has_ended = has_unplaced_sender() && (overdue >= 0ms || has_caught_up) &&
                         borrowed_start() && borrowed_[theirs->next].is_anchor;
  if (has_ended && has_caught_up && own_start()) return Leg::kOwn;
  if (!has_ended && borrowed_start()) {
    if (!has_proven_hole(now)) return leg_after_pause(overdue);
    if (!has_own() || goes_straight_on(borrowed_, *theirs)) return Leg::kBorrowed;
    // Both inputs have a break here, so the one that goes on sooner comes first. Counters fit by
    // chance too, so they count only when nothing better has come in time.
    const Evidence own = weigh(own_, own_place_, borrowed_, theirs->next);
    const Evidence other = weigh(borrowed_, *theirs, own_, own_place_.next);
    if (other > own && (other == Evidence::kIsProven || overdue >= 0ms)) return Leg::kBorrowed;
    const bool are_level = own_[own_place_.next].bytes == borrowed_[theirs->next].bytes;
    if ((own == Evidence::kIsProven || are_level) && first_ahead(own_, passed_, own_place_))
      return Leg::kOwn;
  }
  return leg_without_loan(now, overdue);
}

std::optional<Splicer::Leg> Splicer::leg_without_loan(LocalTime now, Duration overdue) const {
  // Legs that have waited hand over a backlog, which is overdue before its first picture is here.
  const bool is_in_backlog = has_own() && !is_silent(now) &&
                             last_arrival_ < own_[own_place_.next].arrived + kLongestWaitForAnchor;
  const bool gives_up =
      (overdue >= kLongestWaitForAnchor && !is_in_backlog) || (overdue >= 0ms && own_start());
  return gives_up ? std::optional(Leg::kOwn) : std::nullopt;
}

std::optional<Splicer::Leg> Splicer::leg_after_pause(Duration overdue) const {
  const CopyPlace theirs = borrowed_place_.value();
  if (has_own() && picture_goes_on_alike(own_, own_place_.next, borrowed_, theirs.next))
    return goes_straight_on(borrowed_, theirs) ? Leg::kOwnAfterPause : Leg::kOwn;
  return overdue >= 0ms ? std::optional(Leg::kOwn) : std::nullopt;
}

bool Splicer::has_proven_hole(LocalTime now) const {
  if (!has_own()) return now >= last_arrival_ + patience_.value();
  // A loan that is under way has had its proof.
  if (own_place_.lacked > 0 || !break_before(own_[own_place_.next]).is_only_pause) return true;
  return has_more_of_picture(borrowed_, borrowed_place_.value().next, own_, own_place_.next);
}

std::optional<Splicer::Serial> Splicer::borrowed_start() const {
  if (!borrowed_place_ || borrowed_place_->next == borrowed_.end()) return std::nullopt;
  if (cut_ && cut_->has_skipped) return std::nullopt;
  const CopyPlace place = *borrowed_place_;
  // Without a break of its own, a loan that lacks some of the output has fallen behind it.
  if (borrowed_[place.next].break_before == nullptr)
    return place.lacked == 0 ? std::optional(place.next) : std::nullopt;
  const std::optional<Serial> first = first_ahead(borrowed_, passed_, place);
  // The lender may have a new sender there, whose other bytes can hold pictures that have passed.
  const bool is_same_sender = borrowed_[place.next].break_before->lost_bytes < kUnknownLoss;
  if (!first || (is_same_sender && (has_own() || fits_counters(borrowed_, *first)))) return first;
  // The rest of a broken picture is of no use, and our own input may yet come with its start.
  return first_new_picture(borrowed_, passed_, *first);
}

std::optional<Splicer::Serial> Splicer::own_start() const {
  if (has_unplaced_sender()) return first_picture_since(own_, passed_, own_place_.next);
  const std::optional<Serial> first = first_ahead(own_, passed_, own_place_);
  return first ? first : first_new_picture(own_, passed_, own_place_.next);
}

bool Splicer::has_unplaced_sender() const {
  return own_place_.lacked > 0 && has_own() &&
         (skipped_sender_ || break_before(own_[own_place_.next]).new_sender);
}

const PacketLog::Entry* Splicer::own_picture() const {
  // A cut may lead to a quicker leg, whose pictures say nothing of when the loan's are due.
  const std::optional<InputSender> sender = has_own() && !skipped_sender_
                                                ? break_before(own_[own_place_.next]).new_sender
                                                : skipped_sender_;
  if (sender && sender->is_cut) return nullptr;
  if (!has_unplaced_sender()) return next_picture(own_, own_place_.next);
  const std::optional<Serial> first = own_start();
  return first ? &own_[*first] : nullptr;
}

Splicer::Evidence Splicer::weigh(const PacketLog& input, CopyPlace place, const PacketLog& rival,
                                 Serial rivals_next) const {
  if (comes_first(input, place.next, rival, rivals_next)) return Evidence::kIsProven;
  if (!fits_counters(input, place.next)) return Evidence::kNone;
  return place.lacked > 0 ? Evidence::kFitsAfterItsHole : Evidence::kFitsTheCounters;
}

bool Splicer::fits_counters(const PacketLog& input, Serial next) const {
  ts::PacketCounters counters = passed_counters_;
  for (Serial serial = next; serial < input.end(); ++serial) {
    if (!counters.is_followed_by(input[serial].packet())) return false;
    counters.note(input[serial].packet());
    if (input[serial].ends_datagram) break;
  }
  return true;
}

void Splicer::pass_own_run(LocalTime now) {
  const Serial next = own_place_.next;
  // With no picture to go on from, the newest packet is the least likely to have been passed on.
  const Serial first = own_start().value_or(own_.end() - 1);
  // A loan that has not reached our own input in time leaves a hole, which counters can miss.
  const bool falls_short =
      own_place_.lacked > 0 && now >= own_[next].arrived + patience_.value_or(0ms);
  const size_t told = break_before(own_[next]).lost_bytes;
  if (has_unplaced_sender()) left_loan_at_ = now;
  is_own_unplaced_ |= !own_start();
  if (skipped_sender_) pass_break(now, {.new_sender = after_loan(*skipped_sender_)});
  cross_break(now, own_, own_place_, first,
              falls_short && told < own_place_.lacked * ts::kPacketBytes);
  if (cut_ && (skipped_sender_ || first > next)) cut_->has_skipped = true;
  pass_own_packets(now);
}

void Splicer::pass_own_packets(LocalTime now) {
  if (left_loan_at_ < now - Ledger::kMemory && !is_own_unplaced_) lent_.clear();
  own_reached_ = kNever;
  skipped_sender_.reset();
  skip_overtaken(now);
  const Serial from = own_place_.next;
  skip_to_keyframe();
  if (!has_own() || (own_place_.next > from && own_[own_place_.next].break_before != nullptr))
    return;
  Serial& next = own_place_.next;
  do {
    pass(now, own_[next], own_[next].arrived);
    if (cut_ && (cut_->has_skipped || own_[next].packet().pid() == cut_->pid)) cut_.reset();
    is_own_unplaced_ = is_own_unplaced_ && !begins_picture(own_[next]);
    ++next;
    if (borrowed_place_) ++borrowed_place_->lacked;
  } while (next < own_.end() && own_[next].break_before == nullptr);
}

void Splicer::skip_overtaken(LocalTime now) {
  const auto is_overtaken = [this] {
    return has_own() && own_[own_place_.next].arrived + kShortestSilence < lent_until_;
  };
  if (!is_overtaken() || new_sender_at_ < lent_until_ - Ledger::kMostLag) return;
  flush(now);
  // The last picture that was lent needs its time too.
  lent_until_ = passed_arrival_ + kShortestSilence + kLongestUnvouched;
  while (is_overtaken()) ++own_place_.next;
  if (cut_) cut_->has_skipped = true;
  passed_break_ = {.lost_bytes = kUnknownLoss};
  passed_counters_ = {};
  output_.handle_loss(now);
}

void Splicer::skip_to_keyframe() {
  if (!cut_ || !cut_->has_skipped) return;
  const auto may_start = [this](const PacketLog::Entry& entry) {
    const ts::Packet packet = entry.packet();
    if (entry.arrived > cut_->since + kLongestWaitAtCut) return begins_picture(entry);
    return packet.starts_unit() && packet.pid() == cut_->pid &&
           (packet.random_access() ||
            (cut_->codec != ts::VideoCodec::kOther && !packet.scrambled() &&
             ts::may_start_keyframe(cut_->codec, packet)));
  };
  for (Serial& next = own_place_.next; has_own() && !may_start(own_[next]);) {
    passed_break_ = {.lost_bytes = kUnknownLoss};
    ++next;
    if (has_own() && own_[next].break_before != nullptr) return;
  }
}

LocalTime Splicer::borrowed_arrival() const {
  return borrowed_[borrowed_start().value_or(borrowed_place_.value().next)].arrived +
         lag_behind_loan_;
}

void Splicer::pass_borrowed_run(LocalTime now) {
  CopyPlace& theirs = borrowed_place_.value();
  Serial& next = theirs.next;
  LocalTime arrived = borrowed_arrival();
  // The loan may run on past our own packets that have no proven place, but not past a picture's.
  const PacketLog::Entry* waiting = own_picture();
  const LocalTime latest = waiting != nullptr ? waiting->arrived : now;
  // Unless our own transport can hide a loss, the framer has not been looking for the weaker signs.
  const auto* gap = borrowed_[next].break_before;
  cross_break(now, borrowed_, theirs, borrowed_start().value(),
              gap != nullptr && gap->lost_bytes == 0 && !may_hide_loss_);
  if (loan_may_hide_loss_ && !may_hide_loss_) output_.expect_hidden_loss();
  while (true) {
    const PacketLog::Entry& entry = borrowed_[next++];
    pass(now, entry, std::min(arrived, latest));
    ++own_place_.lacked;
    if (begins_picture(entry)) {
      lent_.push_back(
          {head_hash(entry.packet()), content_of(entry), passed_.end() - 1, passed_arrival_});
      if (lent_.size() > Ledger::kMostEntries || lent_.front().arrived < now - Ledger::kMemory)
        lent_.pop_front();
    }
    const bool has_met_own = own_.find_trail(entry.trail) >= own_place_.next ||
                             own_.find_packet(entry) >= own_place_.next;
    if (next == borrowed_.end() || borrowed_[next].break_before != nullptr || has_met_own) break;
    arrived = borrowed_arrival();
    if (waiting == nullptr && arrived > now) break;
    if (borrowed_[next].is_anchor && has_unplaced_sender()) break;
  }
  lent_until_ = passed_arrival_;
  flush(now);
}

void Splicer::cross_break(LocalTime now, const PacketLog& input, CopyPlace& place, Serial first,
                          bool may_lack_more) {
  if (goes_straight_on(input, place)) return;
  PacketLog::Break gap = break_before(input[place.next]);
  gap.lost_bytes -= std::min(gap.lost_bytes, place.lacked * ts::kPacketBytes);
  for (; place.next < first; ++place.next) {
    if (const auto* later = input[place.next + 1].break_before;
        later != nullptr && later->new_sender)
      gap.new_sender = later->new_sender;
    may_lack_more = true;
  }
  if (may_lack_more) gap.lost_bytes = kUnknownLoss;
  if (gap.new_sender && place.lacked > 0) gap.new_sender = after_loan(*gap.new_sender);
  place.lacked = 0;
  pass_break(now, gap);
  if (!gap.is_exact || gap.lost_bytes > 0) passed_break_ = gap;
  // Each PID shows this loss only with its next packet, which must not pass for another loss.
  if (gap.lost_bytes > 0) passed_counters_ = {};
}

void Splicer::pass_break(LocalTime now, const PacketLog::Break& gap) {
  has_passed_restart_ |= gap.new_sender && patience_;
  if (const std::optional<InputSender>& sender = gap.new_sender) {
    cut_.reset();
    if (sender->is_cut && sender->keyframe_pid && patience_)
      cut_ = {*sender->keyframe_pid, sender->codec, now};
    output_.handle_restart(now, *sender);
  }
  if (gap.lost_bytes > 0) output_.handle_loss(now, gap.lost_bytes);
}

void Splicer::pass(LocalTime now, const PacketLog::Entry& entry, LocalTime arrived) {
  passed_arrival_ = std::max(passed_arrival_, arrived);
  passed_.add(entry, passed_arrival_, std::exchange(passed_break_, {}));
  passed_counters_.note(entry.packet());
  Writer(datagram_).raw(entry.bytes);
  if (entry.ends_datagram) flush(now);
}

void Splicer::flush(LocalTime now) {
  if (datagram_.empty()) return;
  if (std::exchange(has_passed_restart_, false))
    new_sender_at_ = std::max(new_sender_at_, passed_arrival_);
  output_.handle_bytes(now, passed_arrival_, datagram_, passed_[passed_.end() - 1].doubt);
  datagram_.clear();
}

std::vector<Fingerprint> Splicer::landmarks() const {
  std::vector<Fingerprint> found;
  for (Serial back = 1; back <= passed_.size(); ++back) {
    found.push_back(passed_[passed_.end() - back].trail);
    back = (2 * back) + 6;
  }
  return found;
}

}  // namespace lockstep
