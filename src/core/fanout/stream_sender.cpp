#include "core/fanout/stream_sender.h"

#include <cmath>
#include <ranges>

#include "core/base/ensure.h"

namespace lockstep {
namespace {

/// The last round is sized for a burst, since nobody can tell in time that one has begun.
constexpr double kBurstLoss = 0.3;
constexpr double kWorstLoss = 0.6;
constexpr double kRiskInBurst = 0.001;
/// A backup's parity and a reserve's matter only when something else has failed as well.
constexpr double kRiskAfterFailure = 0.01;
/// Where a later guard follows, or where each row holds up a symbol.
constexpr double kLightRisk = 0.05;
/// Parity that only saves bytes, by sparing symbols the costly last round.
constexpr double kRiskOfLastRound = 0.3;
/// How far the loss may stray from what was measured.
constexpr double kLossMargin = 0.02;
/// The same on a link that is behind, whose own sending adds to the loss.
constexpr double kLossMarginInBacklog = 0.07;
constexpr Duration kBacklog = 25ms;
/// The link's time for each symbol that a backup sends at its last chance, with parity.
constexpr double kPacketsForEachSymbol = 1.5;
/// Small groups cost far more for each member, so even an overdue symbol waits this long.
constexpr Duration kLeastGathering = 15ms;
/// With this much slack, a keyframe is in time even behind the parity for a burst.
constexpr Duration kTimeForAKeyframe = 100ms;
/// Parity may take this much of a link's headroom. The rest is for catching up.
constexpr double kHeadroomForParity = 0.6;
/// How much of the feed's time may be saved up as parity, for a link's worst moments.
constexpr double kSecondsSaved = 0.15;
constexpr double kLeastRowsSaved = 16;

/// Between pick() and send_picked(). One child is served at a time, so all share its memory.
thread_local std::vector<Seq> picked;

/// Frees what a backlog took. Boost's shrink_to_fit() would allocate instead.
template <class List>
void take_in_place(List& list) {
  if (list.capacity() == List::static_capacity) return;
  const List values = list;
  std::destroy_at(&list);
  std::construct_at(&list, values);
}

bool is_useless(const Stream::Slot& slot, const Service& service, FeedTime now) {
  return slot.deadline() < now + service.terms.useless_lead;
}

size_t rows_at(size_t members, double margin, double least_loss, double risk,
               const Service& service) {
  const double loss = (service.terms.loss_percent / 100.0) + margin;
  return parity_rows_needed(members, std::clamp(loss, least_loss, kWorstLoss), risk);
}

size_t rows_for(size_t members, bool is_last, bool is_backlogged, const Service& service) {
  const auto rows = [&](double margin, double least_loss, double risk) {
    return rows_at(members, margin, least_loss, risk, service);
  };
  if (is_backlogged) return is_last ? rows(kLossMarginInBacklog, 0, kLightRisk) : 0;
  const bool is_firm = service.terms.reserve_is_firm || service.is_unheard;
  const bool is_reserve = service.terms.reserve_lead > service.terms.last_lead + service.round();
  if (!is_last && !is_firm) {
    return is_reserve ? rows(kLossMargin, 0, kLightRisk) : rows(0, 0, kRiskOfLastRound);
  }
  const bool is_only_hope = is_last && !service.terms.stripe.empty();
  return rows(kLossMargin, kBurstLoss, is_only_hope ? kRiskInBurst : kRiskAfterFailure);
}

double most_rows_saved(const Stream& stream, const Peak& peak) {
  const double bytes = (kSecondsSaved * peak.bps / 8) + peak.extra_bytes;
  return std::max(kLeastRowsSaved, bytes / static_cast<double>(stream.symbol_bytes()));
}

}  // namespace

StreamSender::StreamSender(const Stream& stream)
    : epoch_(stream.epoch()),
      sent_(stream.begin_seq()),
      reported_end_(stream.begin_seq()),
      next_new_(stream.begin_seq()),
      rows_earned_(most_rows_saved(stream, {stream.signed_epoch().beacon.body.full_bps()})) {}

StreamSender::GuardTime StreamSender::guard_time(const Stream::Slot& slot, const Sent& sent,
                                                 const Service& service) {
  const FeedTime last_chance = slot.deadline() - service.terms.last_lead - kGuardTime;
  const FeedTime reserve = std::min(slot.deadline() - service.terms.reserve_lead - kGuardTime,
                                    last_chance - service.round());
  if (sent.stage == Stage::kSent && sent.at < reserve && !service.terms.stripe.empty()) {
    return {reserve, Stage::kGuardedForReserve};
  }
  const FeedTime useless = slot.deadline() - service.terms.useless_lead;
  return {std::max(last_chance, std::min(sent.at + kLeastGathering, useless - kLeastGathering)),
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
  sent_.prefetch(reported_end_, stream.end_seq());
  sent_.drop_before(stream.begin_seq());
  reported_end_ = std::max(reported_end_, stream.begin_seq());
  next_new_ = std::max(next_new_, stream.begin_seq());
}

void StreamSender::forget_what_was_sent(const Stream& stream, FeedTime due_by) {
  for (Seq seq = sent_.begin_seq(); seq < sent_.end_seq(); ++seq) {
    const Stream::Slot* slot = stream.find(seq);
    if (slot != nullptr && slot->deadline() > due_by) break;
    if (sent_[seq].stage != Stage::kLeftOut) sent_[seq] = {};
  }
  guards_.clear();
  rows_earned_ = HUGE_VAL;
}

// A report replaces what we knew of its range, and the last one everything after it too.
void StreamSender::note_lacking(const Stream& stream, const LossReport& report, Seq from, Seq to) {
  thread_local std::vector<Seq> lacking;
  lacking.assign(std::ranges::lower_bound(lacking_, report.is_first ? from : stream.begin_seq()),
                 std::ranges::lower_bound(lacking_, from));
  read_losses(report, from, to, lacking);
  if (!report.is_last) {
    lacking.insert(lacking.end(), std::ranges::lower_bound(lacking_, to), lacking_.end());
  }
  lacking_.assign(lacking.begin(), lacking.end());
  reported_end_ = report.is_last ? to : std::max(reported_end_, to);
}

void StreamSender::handle_report(const Stream& stream, const LossReport& report,
                                 const Settled& settled) {
  follow_window(stream);
  const auto within_window = [&](std::uint32_t low) {
    return std::clamp(unwrap(low, stream.end_seq()), stream.begin_seq(), stream.end_seq());
  };
  Seq from = within_window(report.from);
  // A newcomer lacks the whole window, and half of that is of no use to it and not worth memory.
  const Seq end = next_new_ > reported_end_ ? next_new_ : stream.end_seq();
  for (; report.is_first && from < end; ++from) {
    const Stream::Slot* slot = stream.find(from);
    if (slot == nullptr || slot->deadline() >= settled.useless_before) break;
  }
  const Seq to = std::max(from, within_window(report.to));
  note_lacking(stream, report, from, to);
  next_new_ = std::max(next_new_, reported_end_);
  sent_.start_at(lacking_.empty() ? reported_end_ : lacking_.front());
  sent_.extend_to(next_new_);

  ensure(sent_.begin_seq() <= reported_end_ && reported_end_ <= next_new_,
         "all that a child has not confirmed is remembered");

  wanted_.clear();
  if (lacking_.size() <= Seqs::static_capacity / 2) {
    take_in_place(lacking_);
    take_in_place(wanted_);
  }
  const auto want_unless_on_its_way = [&](Seq seq) {
    if (!sent_.contains(seq) || sent_[seq].stage == Stage::kLeftOut) return;
    const Sent& sent = sent_[seq];
    if (sent.link_number <= settled.up_to || sent.at < settled.sent_before) wanted_.push_back(seq);
  };
  for (const Seq seq : lacking_) want_unless_on_its_way(seq);
  for (Seq seq = reported_end_; seq < next_new_; ++seq) want_unless_on_its_way(seq);
  count_on_parity(settled);
}

void StreamSender::count_on_parity(const Settled& settled) {
  std::erase_if(guards_, [&](const Guard& guard) {
    return guard.rows_left == 0 &&
           (guard.link_number <= settled.up_to || guard.at < settled.sent_before);
  });
  for (const Guard& guard : guards_) {
    if (wanted_.empty()) return;
    const size_t unsettled = guard.link_number - std::min(guard.link_number, settled.up_to);
    const size_t coming = guard.rows_left - std::min(guard.rows_left, guard.spare_rows) +
                          std::min(guard.rows_sent, unsettled);
    const auto members_on_their_way = std::ranges::count_if(guard.members, [&](Seq seq) {
      return sent_.contains(seq) && sent_[seq].link_number > settled.up_to;
    });
    auto spare = std::lround(((1 - settled.loss) * static_cast<double>(coming)) -
                             (settled.loss * static_cast<double>(members_on_their_way)));
    // The child asks for the earliest members, so the latest are left to the parity.
    for (const Seq seq : guard.members | std::views::reverse) {
      if (spare <= 0) break;
      const auto found = std::ranges::lower_bound(wanted_, seq);
      if (found == wanted_.end() || *found != seq) continue;
      wanted_.erase(found);
      --spare;
    }
  }
}

void StreamSender::send(const Stream& stream, const Service& service, Outlet& outlet) {
  follow_window(stream);
  next_fill_ = FeedTime{kForever};
  guard_what_is_due(stream, service, outlet);
  const auto is_picked = [&](Seq seq) { return pick(seq, stream, service, outlet); };
  wanted_.erase(std::ranges::remove_if(wanted_, is_picked).begin(), wanted_.end());
  for (; next_new_ < stream.end_seq() && outlet.has_room(); ++next_new_) {
    sent_.extend_to(next_new_ + 1);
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
  // What this time was set for has mostly been confirmed since, and is no reason to cut a rest
  // short.
  if (outlet.has_room() && next_guard_ < outlet.now() + service.terms.gathering) {
    plan_guard(stream, service, outlet.turn());
    guard_what_is_due(stream, service, outlet);
  }
  for (Guard& guard : guards_) send_rows(guard, 0, stream, service, outlet);
}

std::optional<FeedTime> StreamSender::last_chance(const Stream& stream,
                                                  const Service& service) const {
  const auto held =
      std::ranges::find_if(wanted_, [&](Seq seq) { return stream.find(seq) != nullptr; });
  const Stream::Slot* oldest = stream.find(held != wanted_.end() ? *held : next_new_);
  if (oldest == nullptr) return std::nullopt;
  return oldest->deadline() - service.terms.last_lead;
}

bool StreamSender::is_pressed(const Stream& stream, const Service& service, FeedTime now) const {
  return is_guarding() || now >= next_guard_ ||
         last_chance(stream, service).value_or(FeedTime{kForever}) <
             now + (2 * service.round()) + 100ms;
}

bool StreamSender::pick(Seq seq, const Stream& stream, const Service& service, Outlet& outlet) {
  if (!sent_.contains(seq)) return true;
  const Stream::Slot* slot = stream.find(seq);
  if (slot == nullptr || !outlet.has_room()) return false;
  if (is_useless(*slot, service, outlet.now())) return true;
  if (!service.terms.stripe.contains(seq)) {
    // A large frame's symbols fall due in turn, so that all of them can leave by the lead.
    const auto packets = service.terms.fill_lead > 0ms ? kPacketsForEachSymbol * slot->index : 0;
    const auto sending = std::chrono::duration_cast<Duration>(
        packets * static_cast<double>(stream.symbol_bytes()) * service.byte_time);
    const FeedTime fill_at =
        slot->deadline() - service.terms.fill_lead - std::min(sending, service.round());
    if (outlet.now() < fill_at) {
      next_fill_ = std::min(next_fill_, fill_at);
      return false;
    }
  }
  outlet.reserve(slot->size);
  picked.push_back(seq);
  return true;
}

void StreamSender::send_picked(const Stream& stream, const Service& service, Outlet& outlet) {
  // The kernel takes a run of equal sizes, and one smaller after them, in one piece. So the full
  // symbols go first, in order, and the short ones that end frames follow.
  const auto size_of = [&](Seq seq) { return stream.find(seq)->size; };
  const auto note_sent = [&](Seq seq, LinkNumber link_number) {
    SendCounters& counters = outlet.turn().counters;
    ++(sent_[seq].stage == Stage::kUnsent ? counters.symbols : counters.repairs);
    sent_[seq] = {link_number, Stage::kSent, outlet.now()};
    next_guard_ = std::min(next_guard_, guard_time(*stream.find(seq), sent_[seq], service).at);
  };
  const auto count = static_cast<double>(picked.size());
  std::erase_if(picked, [&](Seq seq) {
    const bool is_full = size_of(seq) == stream.symbol_bytes();
    if (is_full) note_sent(seq, outlet.send_symbol(stream, seq));
    return is_full;
  });
  // One loss can take several packed symbols, which only a child with slack can afford.
  if (picked.size() > 1 && service.terms.gathering > 0ms) {
    outlet.send_packed(stream, picked, note_sent);
  } else {
    std::ranges::sort(picked, std::greater{},
                      [&](Seq seq) { return std::pair(size_of(seq), seq); });
    for (const Seq seq : picked) note_sent(seq, outlet.send_symbol(stream, seq));
  }
  outlet.flush();
  // Making good the losses takes its part of the headroom first.
  const double headroom = service.headroom * (1 - (service.terms.loss_percent / 100.0));
  const double rows_each = kHeadroomForParity * std::max(headroom - 1.05, 0.1);
  rows_earned_ =
      std::min(rows_earned_ + (rows_each * count), most_rows_saved(stream, outlet.turn().peak));
  picked.clear();
}

void StreamSender::guard_what_is_due(const Stream& stream, const Service& service, Outlet& outlet) {
  while (true) {
    if (is_guarding())
      send_rows(guards_.back(), guards_.back().spare_rows, stream, service, outlet);
    if (!outlet.has_room() || outlet.now() < next_guard_) return;
    plan_guard(stream, service, outlet.turn());
  }
}

void StreamSender::plan_guard(const Stream& stream, const Service& service, const SendTurn& turn) {
  const FeedTime now = turn.feed_now;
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

  std::vector<Seq> members;
  for (const auto& [seq, time] : unguarded) {
    // If the answer is late after all, that costs a further group and no frame.
    const FeedTime answered_at = sent_[seq].at + service.round() - kReportDelay;
    const bool can_be_asked_for = now < time.at && answered_at <= time.at;
    if (time.stage != first.stage || can_be_asked_for) continue;
    if (!members.empty() &&
        (members.size() == kMaxGroupMembers || seq - members.front() >= kMaxGroupSpan)) {
      break;
    }
    members.push_back(seq);
  }

  const bool is_last = first.stage == Stage::kGuarded;
  // Savings that were refilled count only once send_picked() has capped them.
  const size_t earned = std::isinf(rows_earned_) ? 0 : static_cast<size_t>(rows_earned_);
  const size_t rows =
      std::min(rows_for(members.size(), is_last, is_backlogged(stream, service), service), earned);
  rows_earned_ -= static_cast<double>(rows);
  for (const Seq seq : members) sent_[seq].stage = first.stage;
  if (rows == 0) return;
  if (!is_last) widen(members, stream, now + service.terms.last_lead + kReportDelay);
  // A child that never settles anything must not make the list grow.
  std::erase_if(guards_, [&](const Guard& old) { return !sent_.contains(old.members.back()); });
  ensure(members.size() <= kMaxGroupMembers && members.back() - members.front() < kMaxGroupSpan,
         "a group fits the head of its parity");
  // Newer symbols can wait for all the rows, unless they have only one try and little time for it.
  const Duration slack = stream.find(members.back())->latency - turn.age - service.terms.last_lead;
  const size_t usual = is_last && slack < std::min(service.round(), kTimeForAKeyframe)
                           ? rows_at(members.size(), kLossMargin, 0, kLightRisk, service)
                           : rows;
  guards_.push_back({.members = std::move(members),
                     .rows_left = rows,
                     .spare_rows = rows - std::min(rows, usual)});
}

bool StreamSender::is_backlogged(const Stream& stream, const Service& service) const {
  Seq waiting = unsent(stream) + service.waiting_behind;
  // Most of what a backup lists is not due.
  if (!service.terms.stripe.empty()) {
    waiting += std::ranges::count_if(wanted_, [&](Seq seq) { return stream.find(seq) != nullptr; });
  }
  return static_cast<double>(waiting * stream.symbol_bytes()) * service.byte_time > kBacklog;
}

void StreamSender::widen(std::vector<Seq>& members, const Stream& stream,
                         FeedTime due_after) const {
  const std::vector<Seq> own = members;
  const auto consider = [&](Seq seq) {
    const Stream::Slot* slot = stream.find(seq);
    if (members.size() < kMaxGroupMembers && seq + kMaxGroupSpan > own.back() && slot != nullptr &&
        slot->deadline() > due_after && sent_[seq].stage >= Stage::kGuardedForReserve &&
        !std::ranges::binary_search(own, seq)) {
      members.push_back(seq);
    }
  };
  for (const Seq seq : lacking_) {
    if (seq < own.back()) consider(seq);
  }
  for (Seq seq = reported_end_; seq < own.back(); ++seq) consider(seq);
  std::ranges::sort(members);
}

void StreamSender::send_rows(Guard& guard, size_t leaving, const Stream& stream,
                             const Service& service, Outlet& outlet) {
  if (guard.rows_left <= leaving || !outlet.has_room()) return;
  const bool useful =
      std::ranges::all_of(guard.members, [&](Seq seq) { return stream.find(seq) != nullptr; }) &&
      !is_useless(*stream.find(guard.members.back()), service, outlet.now());
  if (!useful) guard.rows_left = 0;
  for (; guard.rows_left > leaving && outlet.has_room(); --guard.rows_left, ++guard.rows_sent) {
    outlet.send_parity(stream, guard.members);
    guard.link_number = outlet.last_number();
    guard.at = outlet.now();
  }
}

}  // namespace lockstep
