#include "core/feed/stream_sender.h"

namespace lockstep {
namespace {

/// The last round is sized for a burst, since nobody can tell in time that one has begun.
constexpr double kBurstLoss = 0.3;
/// Unless the link is so short of room that this would cost more frames than a burst might.
constexpr double kOrdinaryLoss = 0.1;
constexpr double kWorstLoss = 0.6;
constexpr double kRiskInBurst = 0.001;
/// The time to send a long group's parity at a link's pace.
constexpr Duration kGuardTime = 15ms;
/// Small groups cost far more for each member, so even an overdue symbol waits this long.
constexpr Duration kLeastGathering = 15ms;
/// A lone symbol at its last chance takes several rows, so without a limit a link that had fallen
/// that far behind would stay there.
constexpr double kRowsPerSymbolWhenPressed = 0.25;
constexpr double kMostRowsSaved = 64;
/// Fewer may be one bad moment on a link that is otherwise just wide enough.
constexpr unsigned kSkipsBeforeHurrying = 5;
/// Stands for a packet that has not left yet.
constexpr LinkNumber kPending = (LinkNumber{1} << 62U) - 1;

Duration round_of(const Service& service) { return service.terms.round_trip + kReportDelay; }

bool is_useless(const Stream::Slot& slot, const Service& service, FeedTime now) {
  return slot.deadline() < std::max(now + service.terms.cutoff, service.starts_at);
}

FeedTime guard_time(const Stream::Slot& slot, const Service& service, FeedTime sent_at) {
  const FeedTime last_chance = slot.deadline() - service.terms.need - kGuardTime;
  // A reserve is worth less than the later frames that its parity would hold up.
  if (service.pressed) return last_chance;
  const FeedTime wished = slot.deadline() - service.terms.wish - kGuardTime;
  return std::min(last_chance, std::max(wished, sent_at + kLeastGathering));
}

/// A thin link's bytes go to frames that there is still time to repair, and to keyframes.
bool is_worth_starting(const Stream::Slot& slot, const Service& service, FeedTime now) {
  if (!service.thin || slot.keyframe) return !is_useless(slot, service, now);
  const Duration slack = slot.latency - Duration(service.terms.need);
  return slot.deadline() - service.terms.need - now > std::max(slack / 2, slack - 400ms);
}

}  // namespace

StreamSender::StreamSender(const Stream& stream)
    : epoch_(stream.epoch()),
      sent_(stream.begin_seq()),
      reported_end_(stream.begin_seq()),
      next_new_(stream.begin_seq()) {}

void StreamSender::follow_window(const Stream& stream) {
  sent_.drop_before(stream.begin_seq());
  sent_.extend_to(stream.end_seq());
  reported_end_ = std::max(reported_end_, stream.begin_seq());
  next_new_ = std::max(next_new_, stream.begin_seq());
}

void StreamSender::handle_report(const Stream& stream, const LossReport& report,
                                 LinkNumber settled) {
  follow_window(stream);
  const auto within_window = [&](std::uint32_t low) {
    return std::clamp(unwrap(low, stream.end_seq()), stream.begin_seq(), stream.end_seq());
  };
  const Seq from = report.is_first ? stream.begin_seq() : within_window(report.from);
  const Seq to = std::max(from, within_window(report.to));

  // The report replaces what we knew of its range, and the last one everything after it too.
  const auto replaced = std::ranges::lower_bound(lacking_, from);
  const auto kept = report.is_last ? lacking_.end() : std::ranges::lower_bound(lacking_, to);
  const std::vector<Seq> later(kept, lacking_.end());
  lacking_.erase(replaced, lacking_.end());
  read_losses(report, from, to, lacking_);
  lacking_.insert(lacking_.end(), later.begin(), later.end());
  reported_end_ = report.is_last ? to : std::max(reported_end_, to);
  next_new_ = std::max(next_new_, reported_end_);

  owed_.clear();
  const auto owe_if_lost = [&](Seq seq) {
    if (sent_.contains(seq) && sent_[seq].link_number <= settled) owed_.push_back(seq);
  };
  for (const Seq seq : lacking_) owe_if_lost(seq);
  for (Seq seq = reported_end_; seq < next_new_; ++seq) owe_if_lost(seq);
}

bool StreamSender::send(const Stream& stream, const Service& service, Outlet& outlet) {
  follow_window(stream);
  guard_what_is_due(stream, service, outlet);
  pick_owed(stream, service, outlet);
  if (service.subscribed) pick_new(stream, service, outlet);
  send_picked(stream, service, outlet);
  guard_what_is_due(stream, service, outlet);
  return !outlet.has_room();
}

void StreamSender::guard_what_is_due(const Stream& stream, const Service& service, Outlet& outlet) {
  send_guard(stream, service, outlet);
  while (outlet.has_room() && outlet.turn().feed_now >= next_guard_) {
    plan_guard(stream, service, outlet.turn().feed_now);
    send_guard(stream, service, outlet);
  }
}

void StreamSender::pick_owed(const Stream& stream, const Service& service, Outlet& outlet) {
  std::erase_if(owed_, [&](Seq seq) {
    if (!sent_.contains(seq) || sent_[seq].abandoned) return true;
    if (!service.subscribed && seq >= reported_end_) return true;
    const Stream::Slot* slot = stream.find(seq);
    if (slot == nullptr || !outlet.has_room()) return false;
    if (!is_useless(*slot, service, outlet.turn().feed_now)) {
      outlet.reserve(slot->size);
      picked_.push_back(seq);
    }
    return true;
  });
}

void StreamSender::pick_new(const Stream& stream, const Service& service, Outlet& outlet) {
  for (; next_new_ < stream.end_seq() && outlet.has_room(); ++next_new_) {
    const Stream::Slot* slot = stream.find(next_new_);
    if (slot != nullptr && next_new_ - slot->index != frame_start_) {
      frame_start_ = next_new_ - slot->index;
      if (slot->keyframe) skipped_since_keyframe_ = 0;
      // Once the picture is spoiled, hurrying to the next keyframe buys a run of frames that
      // decode.
      const bool hurries = service.thin && skipped_since_keyframe_ >= kSkipsBeforeHurrying &&
                           stream.newest_keyframe() > next_new_;
      skipping_frame_ = hurries || !is_worth_starting(*slot, service, outlet.turn().feed_now);
      if (skipping_frame_ && slot->deadline() >= service.starts_at) ++skipped_since_keyframe_;
    }
    if (slot == nullptr) {
      owed_.push_back(next_new_);
    } else if (skipping_frame_) {
      sent_[next_new_].abandoned = 1;
    } else {
      outlet.reserve(slot->size);
      picked_.push_back(next_new_);
    }
  }
}

void StreamSender::send_picked(const Stream& stream, const Service& service, Outlet& outlet) {
  // Full symbols go first, since the kernel takes a run of equal sizes in one piece.
  for (const bool full : {true, false}) {
    for (const Seq seq : picked_) {
      const Stream::Slot& slot = *stream.find(seq);
      if ((slot.size == stream.symbol_bytes()) != full) continue;
      SendCounters& counters = outlet.turn().counters;
      ++(sent_[seq].link_number == 0 ? counters.symbols : counters.repairs);
      const FeedTime now = outlet.turn().feed_now;
      sent_[seq] = {.link_number = outlet.send_symbol(stream, seq), .at = now};
      next_guard_ = std::min(next_guard_, guard_time(slot, service, now));
    }
  }
  rows_earned_ =
      std::min(rows_earned_ + (kRowsPerSymbolWhenPressed * static_cast<double>(picked_.size())),
               kMostRowsSaved);
  picked_.clear();
}

void StreamSender::plan_guard(const Stream& stream, const Service& service, FeedTime now) {
  std::vector<Seq>& members = guard_.members;
  members.clear();
  FeedTime earliest{kForever};
  next_guard_ = FeedTime{kForever};

  const auto consider = [&](Seq seq) {
    const Stream::Slot* slot = stream.find(seq);
    if (slot == nullptr || sent_[seq].link_number == 0 || sent_[seq].guarded ||
        is_useless(*slot, service, now)) {
      return;
    }
    const FeedTime time = guard_time(*slot, service, sent_[seq].at);
    const bool can_be_asked_for = now < time && sent_[seq].at + round_of(service) <= time;
    const bool fits = members.empty() ||
                      (members.size() < kMaxGroupMembers && seq - members.front() < kMaxGroupSpan);
    earliest = std::min(earliest, time);
    if (can_be_asked_for || !fits) {
      next_guard_ = std::min(next_guard_, time);
    } else {
      members.push_back(seq);
    }
  };
  for (const Seq seq : lacking_) consider(seq);
  for (Seq seq = reported_end_; seq < next_new_; ++seq) consider(seq);

  if (earliest > now) {
    next_guard_ = earliest;
    return;
  }
  const double least_loss = service.pressed ? kOrdinaryLoss : kBurstLoss;
  const double loss = std::clamp(service.terms.loss_percent / 100.0, least_loss, kWorstLoss);
  guard_.rows_left = parity_rows_needed(members.size(), loss, kRiskInBurst);
  if (service.pressed) {
    guard_.rows_left = std::min(guard_.rows_left, static_cast<size_t>(rows_earned_));
    rows_earned_ -= static_cast<double>(guard_.rows_left);
  }
  for (const Seq seq : members) {
    sent_[seq].guarded = 1;
    if (guard_.rows_left > 0) sent_[seq].link_number = kPending;
  }
}

void StreamSender::send_guard(const Stream& stream, const Service& service, Outlet& outlet) {
  if (guard_.rows_left == 0) return;
  const bool useful =
      std::ranges::all_of(guard_.members, [&](Seq seq) { return stream.find(seq) != nullptr; }) &&
      !is_useless(*stream.find(guard_.members.back()), service, outlet.turn().feed_now);
  if (!useful) guard_.rows_left = 0;
  for (; guard_.rows_left > 0 && outlet.has_room(); --guard_.rows_left) {
    outlet.send_parity(stream, guard_.members);
  }
  if (guard_.rows_left > 0) return;
  for (const Seq seq : guard_.members) {
    if (sent_.contains(seq)) sent_[seq].link_number = outlet.last_number();
  }
}

}  // namespace lockstep
