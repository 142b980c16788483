#include "core/fanout/stream_sender.h"

namespace lockstep {
namespace {

/// The last round is sized for a burst, since nobody can tell in time that one has begun.
constexpr double kBurstLoss = 0.3;
constexpr double kWorstLoss = 0.6;
constexpr double kRiskInBurst = 0.001;
/// A backup's parity and a reserve's matter only when something else has failed as well.
constexpr double kRiskAfterFailure = 0.01;
constexpr double kRiskInFirstDropout = 0.05;
/// How far the loss may stray from what was measured.
constexpr double kLossMargin = 0.02;
/// Small groups cost far more for each member, so even an overdue symbol waits this long.
constexpr Duration kLeastGathering = 15ms;
/// A symbol that is sent again unasked leaves this long before its guard, so that a group can form.
constexpr Duration kAheadOfGuard = 50ms;
constexpr Duration kLookAgainAfter = 10ms;
/// Parity may take this much of a link's headroom. The rest is for catching up.
constexpr double kHeadroomForParity = 0.7;
/// How much of the feed's time may be saved up as parity, for a link's worst moments.
constexpr double kSecondsSaved = 0.15;
constexpr double kLeastRowsSaved = 16;
/// Stands for a packet that has not left yet.
constexpr LinkNumber kPending = (LinkNumber{1} << 56U) - 1;

bool is_useless(const Stream::Slot& slot, const Service& service, FeedTime now) {
  return slot.deadline() < now + service.terms.useless_lead;
}

size_t rows_for(size_t members, bool is_last, const Service& service) {
  const double measured = (service.terms.loss_percent / 100.0) + kLossMargin;
  const bool is_for_burst = is_last || service.terms.reserve_is_firm;
  const double loss = std::clamp(measured, is_for_burst ? kBurstLoss : 0, kWorstLoss);
  const double risk = !is_for_burst                              ? kRiskInFirstDropout
                      : is_last && !service.terms.stripe.empty() ? kRiskInBurst
                                                                 : kRiskAfterFailure;
  return parity_rows_needed(members, loss, risk);
}

double most_rows_saved(const Stream& stream) {
  const double bytes = kSecondsSaved * stream.signed_epoch().beacon.body.bits_per_second / 8;
  return std::max(kLeastRowsSaved, bytes / static_cast<double>(stream.symbol_bytes()));
}

}  // namespace

StreamSender::StreamSender(const Stream& stream)
    : epoch_(stream.epoch()),
      sent_(stream.begin_seq()),
      reported_end_(stream.begin_seq()),
      next_new_(stream.begin_seq()),
      rows_earned_(most_rows_saved(stream)) {}

StreamSender::GuardTime StreamSender::guard_time(const Stream::Slot& slot, const Sent& sent,
                                                 const Service& service) {
  const FeedTime last_chance = slot.deadline() - service.terms.last_lead - kGuardTime;
  const FeedTime reserve = slot.deadline() - service.terms.reserve_lead - kGuardTime;
  if (sent.stage == Stage::kSent && sent.at < reserve && reserve + service.round() < last_chance) {
    return {reserve, Stage::kGuardedForReserve};
  }
  const FeedTime useless = slot.deadline() - service.terms.useless_lead;
  return {std::max(last_chance, std::min(sent.at + kLeastGathering, useless - kGuardTime)),
          Stage::kGuarded};
}

void StreamSender::for_each_unguarded(const Stream& stream, auto visit) const {
  const auto consider = [&](Seq seq) {
    const Stream::Slot* slot = stream.find(seq);
    if (slot != nullptr && sent_[seq].stage >= Stage::kSent && sent_[seq].stage < Stage::kGuarded) {
      visit(seq, *slot);
    }
  };
  for (const Seq seq : lacking_) consider(seq);
  for (Seq seq = reported_end_; seq < next_new_; ++seq) consider(seq);
}

void StreamSender::follow_window(const Stream& stream) {
  sent_.drop_before(stream.begin_seq());
  sent_.extend_to(stream.end_seq());
  reported_end_ = std::max(reported_end_, stream.begin_seq());
  next_new_ = std::max(next_new_, stream.begin_seq());
}

void StreamSender::forget_what_was_sent() {
  for (Seq seq = sent_.begin_seq(); seq < sent_.end_seq(); ++seq) {
    if (sent_[seq].stage != Stage::kLeftOut) sent_[seq] = {};
  }
  guard_ = {};
  rows_earned_ = HUGE_VAL;
}

void StreamSender::handle_report(const Stream& stream, const LossReport& report,
                                 const Settled& settled) {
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

  wanted_.clear();
  const auto want_unless_on_its_way = [&](Seq seq) {
    if (!sent_.contains(seq) || sent_[seq].stage == Stage::kLeftOut) return;
    const Sent& sent = sent_[seq];
    if (sent.link_number <= settled.up_to || sent.at < settled.sent_before) wanted_.push_back(seq);
  };
  for (const Seq seq : lacking_) want_unless_on_its_way(seq);
  for (Seq seq = reported_end_; seq < next_new_; ++seq) want_unless_on_its_way(seq);
}

void StreamSender::send(const Stream& stream, const Service& service, Outlet& outlet) {
  follow_window(stream);
  next_fill_ = FeedTime{kForever};
  if (service.is_unheard) want_unconfirmed(stream, service, outlet.now());
  guard_what_is_due(stream, service, outlet);
  std::erase_if(wanted_, [&](Seq seq) { return pick(seq, stream, service, outlet); });
  for (; next_new_ < stream.end_seq() && outlet.has_room(); ++next_new_) {
    const Stream::Slot* slot = stream.find(next_new_);
    if (slot != nullptr && !service.terms.stripe.empty() &&
        !gate_.admits(stream, next_new_, service, outlet.turn())) {
      sent_[next_new_].stage = Stage::kLeftOut;
    } else if (!pick(next_new_, stream, service, outlet)) {
      wanted_.push_back(next_new_);
    }
  }
  send_picked(stream, service, outlet);
  guard_what_is_due(stream, service, outlet);
}

void StreamSender::want_unconfirmed(const Stream& stream, const Service& service, FeedTime now) {
  const FeedTime due_by = now + service.terms.last_lead + kGuardTime + kAheadOfGuard;
  for_each_unguarded(stream, [&](Seq seq, const Stream::Slot& slot) {
    if (now >= sent_[seq].at + service.round() && slot.deadline() <= due_by) wanted_.push_back(seq);
  });
  std::ranges::sort(wanted_);
  wanted_.erase(std::ranges::unique(wanted_).begin(), wanted_.end());
  next_fill_ = now + kLookAgainAfter;
}

bool StreamSender::is_pressed(const Stream& stream, const Service& service, FeedTime now) const {
  const auto held =
      std::ranges::find_if(wanted_, [&](Seq seq) { return stream.find(seq) != nullptr; });
  const Stream::Slot* oldest = stream.find(held != wanted_.end() ? *held : next_new_);
  return guard_.rows_left > 0 || now >= next_guard_ ||
         (oldest != nullptr &&
          oldest->deadline() < now + service.terms.last_lead + (2 * service.round()) + 100ms);
}

bool StreamSender::pick(Seq seq, const Stream& stream, const Service& service, Outlet& outlet) {
  if (!sent_.contains(seq)) return true;
  const Stream::Slot* slot = stream.find(seq);
  if (slot == nullptr || !outlet.has_room()) return false;
  if (is_useless(*slot, service, outlet.now())) return true;
  const FeedTime fill_at = slot->deadline() - service.terms.fill_lead;
  if (outlet.now() < fill_at && !service.terms.stripe.contains(seq)) {
    next_fill_ = std::min(next_fill_, fill_at);
    return false;
  }
  outlet.reserve(slot->size);
  picked_.push_back(seq);
  return true;
}

void StreamSender::send_picked(const Stream& stream, const Service& service, Outlet& outlet) {
  // The kernel takes a run of equal sizes, and one smaller after them, in one piece. So the full
  // symbols go first, in order, and the short ones that end frames follow in falling size.
  const auto size_of = [&](Seq seq) { return stream.find(seq)->size; };
  const auto send = [&](Seq seq) {
    SendCounters& counters = outlet.turn().counters;
    ++(sent_[seq].stage == Stage::kUnsent ? counters.symbols : counters.repairs);
    sent_[seq] = {outlet.send_symbol(stream, seq), Stage::kSent, outlet.now()};
    next_guard_ = std::min(next_guard_, guard_time(*stream.find(seq), sent_[seq], service).at);
  };
  const auto count = static_cast<double>(picked_.size());
  std::erase_if(picked_, [&](Seq seq) {
    const bool is_full = size_of(seq) == stream.symbol_bytes();
    if (is_full) send(seq);
    return is_full;
  });
  std::ranges::sort(picked_, std::greater{}, [&](Seq seq) { return std::pair(size_of(seq), seq); });
  std::ranges::for_each(picked_, send);
  const double rows_each = kHeadroomForParity * std::max(service.headroom - 1.05, 0.05);
  rows_earned_ = std::min(rows_earned_ + (rows_each * count), most_rows_saved(stream));
  picked_.clear();
}

void StreamSender::guard_what_is_due(const Stream& stream, const Service& service, Outlet& outlet) {
  send_guard(stream, service, outlet);
  while (outlet.has_room() && outlet.now() >= next_guard_) {
    plan_guard(stream, service, outlet.now());
    send_guard(stream, service, outlet);
  }
}

void StreamSender::plan_guard(const Stream& stream, const Service& service, FeedTime now) {
  std::vector<std::pair<Seq, GuardTime>> unguarded;
  GuardTime first{FeedTime{kForever}, Stage::kGuarded};
  for_each_unguarded(stream, [&](Seq seq, const Stream::Slot& slot) {
    if (is_useless(slot, service, now)) return;
    const GuardTime time = guard_time(slot, sent_[seq], service);
    unguarded.emplace_back(seq, time);
    if (time.at < first.at) first = time;
  });
  next_guard_ = first.at;
  if (now < first.at) return;

  std::vector<Seq>& members = guard_.members;
  members.clear();
  for (const auto& [seq, time] : unguarded) {
    const bool can_be_asked_for = now < time.at && sent_[seq].at + service.round() <= time.at;
    if (time.stage != first.stage || can_be_asked_for) continue;
    if (!members.empty() &&
        (members.size() == kMaxGroupMembers || seq - members.front() >= kMaxGroupSpan)) {
      break;
    }
    members.push_back(seq);
  }

  guard_.rows_left = std::min(rows_for(members.size(), first.stage == Stage::kGuarded, service),
                              static_cast<size_t>(rows_earned_));
  rows_earned_ -= static_cast<double>(guard_.rows_left);
  for (const Seq seq : members) {
    sent_[seq].stage = first.stage;
    if (guard_.rows_left > 0) sent_[seq] = {kPending, first.stage, now};
  }
}

void StreamSender::send_guard(const Stream& stream, const Service& service, Outlet& outlet) {
  if (guard_.rows_left == 0) return;
  const bool useful =
      std::ranges::all_of(guard_.members, [&](Seq seq) { return stream.find(seq) != nullptr; }) &&
      !is_useless(*stream.find(guard_.members.back()), service, outlet.now());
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
