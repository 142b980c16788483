#include "core/fanout/uplinks.h"

namespace lockstep {
namespace {

/// Well within what a budget may save up, so that none of it is lost.
constexpr Duration kPacingStep = 3ms;
/// By then the backlog of a takeover or a sag has shrunk, if the feeds fit.
constexpr Duration kLastingShortage = 1500ms;
/// A feed is late once it has less than this share of its latency left.
constexpr double kShareLeftWhenLate = 1.0 / 3;
/// A feed that is far behind leaves out a group of pictures, and looks well for a moment.
constexpr Duration kShortageLingers = 1s;
/// Of a line: more than offers, orders and the clocks should take from members.
constexpr double kNoisyShare = 0.1;
/// A line that has sagged was never planned to have room for them.
constexpr double kNoisyShareInASag = 0.03;

/// Hands out one limit's room, to each feed in turn.
class Division {
 public:
  Division() = default;
  /// `other_bps` is within the needed copies' margins, but no further copy may eat into those.
  Division(std::optional<double> bps, double other_bps) : bps_(bps), other_bps_(other_bps) {}

  /// For every feed, before the first next().
  void expect(const Load& load) { behind_ += load; }
  /// `load` is what was expected of that feed.
  std::optional<Ceilings> next(const Load& load) {
    behind_ -= load;
    if (!bps_) return std::nullopt;
    return Ceilings{.whole = *bps_,
                    .needed = *bps_ - (ahead_.least / kMostLoad),
                    .further = *bps_ - other_bps_ - ahead_.all - behind_.needed,
                    .unclaimed = *bps_ - other_bps_ - ahead_.all - behind_.all};
  }
  /// What that feed has seated within them.
  void take(const Load& load) { ahead_ += load; }
  [[nodiscard]] std::optional<double> spare() const {
    return bps_ ? std::optional(*bps_ - ahead_.all) : std::nullopt;
  }

 private:
  std::optional<double> bps_;
  double other_bps_ = 0;
  Load ahead_;
  Load behind_;
};

std::optional<Ceilings> lower(const std::optional<Ceilings>& one,
                              const std::optional<Ceilings>& other) {
  if (!one || !other) return one ? one : other;
  return Ceilings{std::min(one->whole, other->whole), std::min(one->needed, other->needed),
                  std::min(one->further, other->further),
                  std::min(one->unclaimed, other->unclaimed)};
}

}  // namespace

std::uint64_t Uplinks::bytes_sent(LineIndex line) const {
  const LineCounters& counters = links_.counters().lines.at(line);
  return counters.bytes_sent + (counters.packets_sent * kIpUdpBytes);
}

std::optional<double> Uplinks::bps_of(LineIndex line) const {
  return tighter(links_.lines()[line].uplink_bps, lines_[line].meter.bps());
}

void Uplinks::measure(LocalTime now, LineIndex line) {
  UplinkMeter& meter = lines_[line].meter;
  UplinkMeter::Need need{};
  for (Fanout* feed : feeds_) {
    Seating& seats = feed->seats()[line];
    // A relay's children can go elsewhere, and the sooner they hear of its limit the better.
    if (feed->leads()) {
      // A feed that has lost its seat needs one all the same, unless another line may have it.
      const bool is_owed = line_count() == 1 && feed->is_flowing() && feed->is_wanted();
      need.all += std::max(feed->load_on(line).least, is_owed ? feed->first_copy_bps() : 0);
      if (need.first == 0) need.first = need.all;
    }
    for (const PathDelivery& delivery : seats.deliveries()) meter.add(now, delivery);
    seats.deliveries().clear();
  }
  meter.review(now, need);
  const auto sent = static_cast<double>(bytes_sent(line));
  const double other_bits = 8 * (sent - std::exchange(lines_[line].bytes_explained, sent));
  // A mean over about a second.
  lines_[line].other_bps +=
      other_bits - (lines_[line].other_bps * std::min(1.0, to_seconds(now - shared_at_)));
}

std::optional<double> Uplinks::share(LocalTime now, const Limits& limits) {
  limits_ = limits;
  const std::optional<double> host_bps = tighter(limits.stated, limits.processor_capacity);
  double other_bps = 0;
  for (LineIndex line = 0; line < line_count(); ++line) {
    measure(now, line);
    other_bps += lines_[line].other_bps;
  }
  shared_at_ = now;
  Division host(host_bps, host_bps == limits.stated ? other_bps : 0);
  std::array<Division, kMaxLines> lines;
  double lines_bps = 0;
  for (LineIndex line = 0; line < line_count(); ++line) {
    lines.at(line) = Division(bps_of(line), lines_[line].other_bps);
    lines_bps += bps_of(line).value_or(kUnlimited);
    for (const Fanout* feed : feeds_) {
      lines.at(line).expect(feed->load_on(line));
      host.expect(feed->load_on(line));
    }
  }
  for (Fanout* feed : feeds_) {
    std::array<Load, kMaxLines> expected;
    for (LineIndex line = 0; line < line_count(); ++line) expected.at(line) = feed->load_on(line);
    for (LineIndex line = 0; line < line_count(); ++line) {
      std::optional<Ceilings> ceilings =
          lower(lines.at(line).next(expected.at(line)), host.next(expected.at(line)));
      if (ceilings) {
        if (!lines_[line].meter.pace_bps(now)) {
          ceilings->leeway =
              tighter(links_.lines()[line].uplink_bps, host_bps).value_or(kUnlimited) -
              ceilings->whole;
        }
        ceilings->is_processors = ceilings->whole == limits.processor_capacity;
        describe_line(now, line, *ceilings);
      }
      feed->set_ceilings(now, line, ceilings);
      lines.at(line).take(feed->load_on(line));
      host.take(feed->load_on(line));
    }
  }
  find_room_to_lead(std::min(lines_bps, host_bps.value_or(kUnlimited)), other_bps);
  std::optional<double> spare = host.spare();
  for (const Division& line : lines) spare = tighter(spare, line.spare());
  return spare;
}

void Uplinks::describe_line(LocalTime now, LineIndex index, Ceilings& ceilings) const {
  const Line& line = lines_[index];
  ceilings.is_measured = line.meter.bps().has_value();
  ceilings.other = ceilings.is_measured && !ceilings.is_processors ? line.other_bps : 0;
  ceilings.has_overflowed = line.meter.has_overflowed(now);
  const double share = ceilings.is_measured ? kNoisyShareInASag : kNoisyShare;
  ceilings.is_noisy =
      now < line.held_back_at + kShortageLingers && line.other_bps > share * ceilings.whole;
}

void Uplinks::find_room_to_lead(double bps, double other_bps) {
  // A feed counts from the moment that it is led, or all would be taken before the first had a
  // seat.
  const auto claim_of = [this](const Fanout* feed) {
    double seated = 0;
    for (LineIndex line = 0; line < line_count(); ++line) seated += feed->load_on(line).least;
    return feed->leads() && feed->is_flowing() ? std::max(seated, feed->first_copy_bps()) : seated;
  };
  double all = 0;
  for (const Fanout* feed : feeds_) all += claim_of(feed);
  double earlier = 0;
  for (Fanout* feed : feeds_) {
    // However thin the line, one feed is carried as well as may be.
    const auto fits_beside = [&](double taken) {
      return taken < 1 || other_bps + taken + feed->first_copy_bps() <= bps;
    };
    const double own = claim_of(feed);
    feed->set_room_to_lead(fits_beside(all - own) ? RoomToLead::kEnough
                           : fits_beside(earlier) ? RoomToLead::kAtOthersCost
                                                  : RoomToLead::kNone);
    earlier += own;
  }
}

void Uplinks::send(LocalTime now) {
  const auto is_due = [now](const Fanout* feed) { return feed->is_due(now); };
  if (now < resume_at_ && std::ranges::none_of(feeds_, is_due)) return;
  const bool is_short = std::exchange(resume_at_, kNever) != kNever;
  turns_.clear();
  for (Fanout* feed : feeds_) {
    if (!is_short && !is_due(feed)) continue;
    if (const std::optional<SendTurn> turn = feed->begin_turn(now)) turns_.push_back({feed, *turn});
  }

  const Duration held_up = now - std::min(due_at_, now);
  // If the host's own work has held it up, larger sends would only make its turns longer still.
  for (Turn& turn : turns_) turn.send.stalled = held_up - std::min(held_up, worked_);
  const std::uint64_t sent = links_.wire_bytes_sent();
  Allowance host{host_cap_.allowance(now, limits_.stated, sent, held_up),
                 processor_cap_.allowance(now, limits_.processor_limit, sent)};
  for (LineIndex index = 0; index < line_count(); ++index) {
    Line& line = lines_[index];
    line.bytes_left =
        line.cap.allowance(now, tighter(links_.lines()[index].uplink_bps, line.meter.pace_bps(now)),
                           bytes_sent(index), held_up);
  }
  const size_t fitting = queue_turns(now, is_short);
  const std::span queue(queue_);
  const auto serve_members = [&](std::span<const Turn* const> turns) {
    for (const Round round : {Round::kSeats, Round::kNeeded, Round::kPressed})
      serve(turns, round, host);
  };
  serve_members(queue.first(fitting));
  const auto has_more = [&](const Line& line) { return std::min(line.bytes_left, host.line) > 0; };
  if (!is_short || std::ranges::all_of(lines_, has_more)) kept_up_at_ = now;
  serve_members(queue.subspan(fitting));
  for (Line& line : lines_) {
    line.holds_back_members = line.bytes_left <= 0;
    if (!has_more(line)) line.held_back_at = now;
  }
  // Guests go by the operator's order, which is that of `turns_`.
  std::ranges::sort(queue_);
  for (const Round round : {Round::kGuests, Round::kRest}) serve(queue, round, host);

  for (const Turn& turn : turns_) turn.feed->end_turn(now);
  for (LineIndex index = 0; index < line_count(); ++index) {
    lines_[index].meter.note_turn(now, bytes_sent(index), who_is_held(index));
    if (!has_more(lines_[index])) resume_at_ = now + kPacingStep;
  }
  due_at_ = std::max(now, next_wake());
}

UplinkMeter::Held Uplinks::who_is_held(LineIndex line) const {
  using enum UplinkMeter::Held;
  if (lines_[line].bytes_left > 0) return kNobody;
  const auto lacks_room = [line](const Fanout* feed) { return feed->seats()[line].lacks_room(); };
  return lines_[line].holds_back_members || std::ranges::any_of(feeds_, lacks_room)
             ? kThoseInNeed
             : kThoseWhoCanGoElsewhere;
}

size_t Uplinks::queue_turns(LocalTime now, bool is_short) {
  queue_.clear();
  for (const Turn& turn : turns_) queue_.push_back(&turn);
  if (!is_short || turns_.size() == 1) return queue_.size();
  for (Turn& turn : turns_) {
    turn.fits_well = std::ranges::all_of(turn.feed->seats(), &Seating::fits_well);
    for (const Seating& seats : turn.feed->seats()) {
      if (turn.fits_well) turn.last_chance = std::min(turn.last_chance, seats.last_chance());
    }
    if (now >= kept_up_at_ + kLastingShortage &&
        turn.last_chance <
            now + from_seconds(kShareLeftWhenLate * to_seconds(turn.feed->latency())))
      in_order_until_ = now + kShortageLingers;
  }
  std::ranges::sort(queue_, {}, [&](const Turn* turn) {
    return std::tuple(!turn->fits_well, now < in_order_until_ ? kNever : turn->last_chance, turn);
  });
  return std::ranges::count(turns_, true, &Turn::fits_well);
}

void Uplinks::serve(std::span<const Turn* const> turns, Round round, Allowance& host) {
  for (const Turn* turn : turns) {
    for (LineIndex index = 0; index < line_count(); ++index) {
      double& left = lines_[index].bytes_left;
      const double bytes = turn->feed->seats()[index].serve(
          turn->send, round, {std::min(left, host.line), host.processor});
      left -= bytes;
      lines_[index].bytes_explained += bytes;
      host = {host.line - bytes, host.processor - bytes};
    }
  }
}

LocalTime Uplinks::next_wake() const {
  LocalTime wake = resume_at_;
  for (const Fanout* feed : feeds_) wake = std::min(wake, feed->next_wake());
  return wake;
}

bool Uplinks::has_children() const { return std::ranges::any_of(feeds_, &Fanout::is_serving); }

}  // namespace lockstep
