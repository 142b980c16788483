#include "core/pull/puller.h"

#include "core/pull/lowest_latency.h"

namespace lockstep {
namespace {

constexpr Duration kPlanEvery = 50ms;
/// With two frames' time and the gathering, the longest pause in a running feed.
constexpr Duration kQuietMargin = 25ms;
/// A node with nothing starts near the live edge, since it does not know what its line can catch
/// up.
constexpr Duration kHeadStart = 600ms;
/// A line that has dropped out, as a satellite's does, is expected to do so again.
constexpr Duration kDropoutsRecurFor = 5min;
/// A few orders, so that one arrives.
constexpr Duration kFarewell = 30ms;
/// A relay asks for the first copy only while it is new to the feed. One that then lost the seat by
/// failing would otherwise take it again and again.
constexpr Duration kBidsFor = 8s;
constexpr double kLossOfBidder = 0.12;
/// It needs room for all the other relays besides its edges.
constexpr double kFeedsOfBidder = 16;
constexpr int kFullPercent = 95;
constexpr double kBitsOfASeal = 8 * 150;
constexpr size_t kMaxReportBytes = 1000;
/// A server that has been asked something, or feeds anything at 25 fps, is heard sooner.
constexpr Duration kHushedAfter = 60ms;
/// After a move, other nodes may still be moving too.
constexpr Duration kSettledAfter = 2s;
constexpr int kMostLoadAtRest = 75;
/// At rest. A server forgets a node after 3 s, which matters only if the node counts on it.
constexpr Duration kTellsWithin = 2s;
constexpr Duration kRestingCandidateInterval = 4s;
/// The intervals of orders at rest, longest first. On the grid they meet the probes.
constexpr std::array<Duration, 2> kRestingOrderIntervals{200ms, 100ms};

/// With several feeds, messages fall due on a grid of the host's clock, so that all feeds ask a
/// server in the same tick.
bool is_due(const TreeContext& context, LocalTime now, LocalTime last, Duration interval) {
  const Duration in_ticks = kPullTick * ((interval + kPullTick - 1ns) / kPullTick);
  return now >= (context.shares_datagrams ? next_on_grid(last, in_ticks) : last + interval);
}

bool has_just_lost(LocalTime now, const Rung& rung) {
  return now < rung.supplier->arrivals.last_loss_at() + rung.terms.gathering + 35ms;
}

/// A new supplier is measured quickly, and a doubt about an old one is settled quickly.
bool is_open_question(LocalTime now, const Supplier& supplier, const Supplier* main) {
  const bool is_in_use = supplier.use != Use::kCandidate;
  if (is_in_use && main != nullptr && main->has_just_returned(now) &&
      supplier.answered_at < main->returned_at)
    return true;
  return (supplier.meter.answers() < 4 || supplier.meter.doubts_large() ||
          supplier.meter.has_missed(now, is_in_use ? 1 : 2)) &&
         !supplier.meter.has_missed(now, supplier.meter.answers() == 0 ? 32 : 12);
}

Duration quick_probe_interval(const Supplier& supplier) {
  if (supplier.use == Use::kMain) return 18ms;
  // A doubt about the size takes some fifty probes to settle.
  if (supplier.meter.doubts_large()) return 28ms;
  return supplier.use == Use::kCandidate ? 78ms : 48ms;
}

Duration resting_probe_interval(const Supplier& supplier, Duration usual) {
  switch (supplier.use) {
    case Use::kCandidate:
      return kRestingCandidateInterval;
    case Use::kBackup:
      return kTellsWithin;
    case Use::kFirstBackup:
      return kRestingProbeInterval;
    case Use::kMain:
      break;
  }
  // Its answers bring the beacons.
  return usual;
}

/// For a relay that nobody depends on. Only its votes need fresh beacons.
std::optional<Duration> idle_probe_interval(LocalTime now, const TreeContext& context,
                                            const Supplier& supplier) {
  if (!context.on_demand || context.duty != Duty::kIdle || !context.feed.has_epoch() ||
      supplier.meter.answers() == 0 || supplier.meter.has_missed(now, 2))
    return std::nullopt;
  if (supplier.use == Use::kMain) return context.feed.beacon().roll > 0 ? 100ms : 400ms;
  return supplier.role == Role::kSource ? 1s : 2s;
}

}  // namespace

Puller::Puller(TreeContext& context, Scout& scout, const Directory& directory)
    : context_(context),
      scout_(scout),
      receiver_(context, scout.suppliers()),
      choice_(context, scout.suppliers(), directory),
      contact_(context) {}

LineNote Puller::handle_packet(LocalTime now, LocalTime arrived, Path from, ByteView message) {
  Supplier* supplier = scout_.find(from);
  if (supplier == nullptr || context_.leading) return {};
  return receiver_.handle_packet(now, arrived, *supplier, message);
}

void Puller::frame_rejected(LocalTime now, NodeId supplier) {
  receiver_.frame_rejected(now, supplier);
  next_plan_ = now;
}

void Puller::tick(LocalTime now, const Demand& children) {
  scout_.read_meters();
  demand_ = {children.last + kHandlingTime, children.reserve + kHandlingTime,
             children.reserve_is_firm};
  if (!context_.is_server() && main() != nullptr) {
    // Asking only once a dropout is over would leave the round trip after it uncovered.
    demand_.reserve_is_firm = choice_.ladder().main_state == MainState::kSilent ||
                              now < main()->arrivals.last_outage_at() + kDropoutsRecurFor;
  }
  const bool is_quiet_now = !context_.leading && is_quiet(now);
  if (is_quiet_now != quiet_since_.has_value()) next_plan_ = now;
  quiet_since_ = is_quiet_now ? std::optional(quiet_since_.value_or(now)) : std::nullopt;
  const bool searching = is_searching(now);
  if (!context_.is_dead_end) passed_on_at_ = now;

  // Exploring may drop a supplier that the plan points to.
  const bool has_explored = scout_.explore(now, searching);
  if (context_.leading || !context_.feed.has_epoch()) {
    choice_.clear();
    plan_.clear();
    is_at_rest_ = false;
  } else {
    receiver_.measure_paths(now);
    if (has_explored || searching || now >= next_plan_) replan(now);
    is_at_rest_ = is_at_rest(now);
    if (const auto feed_now = main() != nullptr ? feed_time(now) : std::nullopt) {
      stand_by(now, *feed_now);
      if (context_.duty != Duty::kIdle) place_orders(now, *feed_now);
      if (context_.ration.gives_way) hold_orders(now, *feed_now);
    }
  }
  for (auto& [path, supplier] : scout_.suppliers()) {
    if (is_probe_due(now, supplier, searching)) send_probe(now, supplier);
  }
  contact_.watch(now, scout_.answered_at(), main());
}

Situation Puller::situation(LocalTime now) const {
  Situation situation{now, context_.feed.beacon(), demand_, !context_.is_server()};
  const bool is_catching_up = quiet_since_ || now < choice_.main_since() + situation.beacon.latency;
  receiver_.describe_lines(situation, is_catching_up);
  for (const auto& [path, supplier] : scout_.suppliers()) {
    // With no other way to the server there is nothing to split. It is then left to pace itself, so
    // that it can find out when its line has widened.
    const auto is_other_way = [&](const auto& entry) {
      return entry.first.peer == path.peer && entry.first.peer_line != path.peer_line &&
             !entry.second.meter.has_missed(now, 4);
    };
    if (const double bps = supplier.offer.room.thin_line_kbps * 1e3;
        bps > 0 && std::ranges::any_of(scout_.suppliers(), is_other_way))
      situation.path_bps[path] = std::min(bps, situation.capacity_of(path).value_or(bps));
  }
  situation.largest_frame_bytes = receiver_.largest_frame_bytes(now);
  return situation;
}

void Puller::replan(LocalTime now) {
  next_plan_ = now + kPlanEvery;
  const Situation present = situation(now);
  choice_.review(present, quiet_since_.has_value());
  if (main() == nullptr) return;
  first_chose_at_ = std::min(first_chose_at_, now);
  plan_ = make_plan(present, choice_.ladder());
}

void Puller::stand_by(LocalTime now, FeedTime feed_now) {
  Supplier& supplier = *choice_.ladder().carriers.front();
  if (context_.duty == Duty::kIdle) {
    idle_at_ = now;
    starts_at_ = FeedTime{kForever};
    supplier.delivered = supplier.offer.frontier.capture;
  }
  claim_lag_ = {};
  if (now > idle_at_ + supplier.round_trip(now) + kReportDelay ||
      supplier.meter.has_missed(now, 2) ||
      supplier.offer.frontier.epoch != context_.feed.frontier().epoch) {
    return;
  }
  // Only a frame that exists is claimed. Relays that guessed would pass their guesses round, and a
  // standby source would take that for a living leader.
  context_.feed.claim_capture(std::min(supplier.offer.frontier.capture, feed_now));
  claim_lag_ = now - supplier.answered_at + supplier.offer.capture_lag;
}

bool Puller::is_quiet(LocalTime now) const {
  if (plan_.empty()) return true;
  if (context_.duty == Duty::kIdle) {
    // With no symbols to go by, a few lost probes are no evidence, and there is no hurry.
    return main()->fitness(now, context_) == Fitness::kSilent ||
           main()->starved_for(context_) > 500ms;
  }
  const double frames_per_second = std::max(context_.feed.beacon().frames_per_second, 10.0F);
  const LocalTime expected_from =
      std::max(choice_.main_since(), idle_at_) + main()->round_trip(now);
  if (now > expected_from && is_main_hushed(now)) return true;
  // Jitter that keeps packets in order holds them back in clumps.
  const Duration jitter =
      std::min(main()->transit(now) - main()->meter.usual_transit(), 2 * kQuietMargin);
  return now > std::max(main()->arrivals.last_at(), expected_from) + plan_.front().terms.gathering +
                   jitter + from_seconds(2 / frames_per_second) + kQuietMargin;
}

bool Puller::is_main_hushed(LocalTime now) const {
  const LocalTime missed_at = main()->meter.feed_missed_at();
  const Peer* peer = now < missed_at + 1s ? context_.links.find(main()->id()) : nullptr;
  return peer != nullptr && missed_at > peer->last_heard + kHushedAfter;
}

bool Puller::is_at_rest(LocalTime now) const {
  if (context_.is_server() || main() == nullptr || quiet_since_) return false;
  const Offer& offer = main()->offer;
  return context_.duty == Duty::kServing && choice_.ladder().main_state == MainState::kSending &&
         now > choice_.main_since() + kSettledAfter && !choice_.is_about_to_move() &&
         offer.room.spare > 0 && offer.room.load_percent <= kMostLoadAtRest && !offer.gives_way &&
         !offer.draining && !main()->is_needless && !main()->meter.has_missed(now, 2);
}

// A source goes by its probers' news in taking the lead, so it is never left be.
bool Puller::may_leave_be(LocalTime now, const Supplier& supplier) const {
  return is_at_rest_ && supplier.role == Role::kRelay && supplier.offer.allows_rest &&
         supplier.offer.frontier.epoch == main()->offer.frontier.epoch &&
         supplier.told == std::pair(supplier.use, main()->id()) &&
         !supplier.meter.has_missed(now, 1) &&
         supplier.meter.is_kept_by_another(now, usual_probe_interval(supplier));
}

bool Puller::is_searching(LocalTime now) const {
  if (!quiet_since_) return false;
  if (main() == nullptr || main()->meter.has_missed(now, 2)) return true;
  // A supplier that has new frames and answers is leaving some out for a thin line's sake.
  return context_.feed.beacon().input == InputState::kReceiving &&
         (now < *quiet_since_ + 300ms || main()->starved_for(context_) > 100ms);
}

std::optional<FeedTime> Puller::feed_time(LocalTime now) const {
  if (context_.clock.has_mapping()) return context_.clock.to_feed(now);
  if (!main()->offer.sent) return std::nullopt;
  return *main()->offer.sent + main()->meter.usual_transit() + (now - main()->answered_at);
}

// A backlog that starts at the deadline gets no repairs and holds up the frames behind it, so the
// picture would come and go. The node leaves time for a round of repair instead, but gives up no
// more for that than the break has cost already.
Duration Puller::lead_after_break(FeedTime now) const {
  const Duration latency = context_.feed.beacon().latency;
  Duration dry_for = latency;
  for (const Stream& stream : context_.feed.streams()) {
    dry_for = std::min(dry_for, now - stream.newest_capture() - latency);
  }
  if (dry_for <= 0ms || now < resumes_at_) return {};
  const Terms& terms = plan_.front().terms;
  // Where even a fresh frame has no round of repair, nothing is gained by waiting for one.
  if (latency - main()->offer.age < terms.last_lead + terms.round_trip + kReportDelay) return {};
  const Duration lead =
      std::min(terms.last_lead + std::min<Duration>(terms.round_trip + kReportDelay, dry_for),
               (latency - main()->offer.age) * 2 / 3);
  // Behind an upload, the order's wait in that queue has cost frames too.
  const Duration upload_queue = main()->meter.round_trip() - (2 * main()->meter.slow_transit());
  return std::max<Duration>(lead - std::max(upload_queue, Duration{}),
                            std::min<Duration>(lead, terms.last_lead));
}

FeedTime Puller::whole_until(FeedTime now) {
  const Duration latency = context_.feed.beacon().latency;
  // From a near supplier, time for the order and two rounds of repair is enough.
  const Duration repaired = (3 * (plan_.front().terms.round_trip + kReportDelay)) + kLag;
  const FeedTime fresh_start = now + std::min({kHeadStart, repaired, latency * 2 / 3});
  starts_at_ = std::min(starts_at_, now < resumes_at_ ? resumes_at_ : fresh_start);
  // Once the latency is shorter, pictures that are not held can be due before the last that is.
  const FeedTime held_until = held_until_ - std::max<Duration>(held_latency_ - latency, 0ms);
  if (held_until < now + latency) starts_at_ = std::max(starts_at_, held_until - kReportDelay);
  if (const Duration lead = lead_after_break(now); lead > 0ms) {
    starts_at_ = std::max(starts_at_, now + lead - main()->meter.slow_transit());
  }
  return std::max(context_.feed.expire(std::max(now, starts_at_)), starts_at_);
}

void Puller::place_orders(LocalTime now, FeedTime feed_now) {
  const Duration whole_for = whole_until(feed_now) - feed_now;
  if (context_.role == Role::kRelay) context_.feed.drop_needless_spares(feed_now);
  const Duration latency = context_.feed.beacon().latency;
  for (auto& [path, supplier] : scout_.suppliers()) {
    const auto planned = std::ranges::find(plan_, &supplier, &Rung::supplier);
    if (planned == plan_.end() && now >= supplier.needed_until) continue;
    if (supplier.offer.room.turns_away) continue;
    Rung rung = planned != plan_.end() ? *planned : Rung{&supplier, supplier.last_terms};
    if (planned == plan_.end()) {
      rung.terms.stripe = {};
      rung.terms.fill_lead = {};
    }
    if (choice_.is_handing_over(now, path)) rung.terms = supplier.last_terms;
    if (planned != plan_.end() && !planned->terms.stripe.empty())
      rung.terms.kbps +=
          static_cast<std::uint32_t>(context_.ration.lines.at(path.line).trial_bps / 1e3);
    const bool may_fill = planned != plan_.end() && whole_for < rung.asked_from &&
                          supplier.starved_for(context_) < latency;
    if (may_fill || !rung.terms.stripe.empty()) supplier.needed_until = now + kFarewell;
    if (now < supplier.needed_until) order_if_due(now, feed_now, rung);
  }
}

void Puller::order_if_due(LocalTime now, FeedTime feed_now, Rung rung) {
  Supplier& supplier = *rung.supplier;
  const Duration interval = order_interval(now, rung);
  const Duration pause = pause_in_orders(now, rung, interval);
  rung.terms.pause = to_millis16(pause);
  // A pause has to be announced in the order before it.
  const Duration wait = interval + (supplier.last_terms.pause > 0ms ? pause : 0ms);
  if (is_due(context_, now, supplier.ordered_at, wait))
    send_order(now, feed_now, supplier, rung.terms);
}

void Puller::hold_orders(LocalTime now, FeedTime feed_now) {
  for (auto& [path, supplier] : scout_.suppliers()) {
    const Ration::Line& line = context_.ration.lines.at(path.line);
    // A limit that may be the main supplier's own is tried through another.
    const bool is_mains = line.path_bps && line.path_bps->first == main()->path;
    const bool is_tried =
        line.trial_bps > 0 && supplier.use == (is_mains ? Use::kFirstBackup : Use::kMain);
    if (is_tried) supplier.needed_until = now;
    if (now > supplier.needed_until + kFarewell) continue;
    // An order with no stripe lapses at once, so a lost farewell cannot draw a trial out.
    send_order(now, feed_now, supplier,
               {.fill_lead = to_millis16(is_tried ? kMaxLatency : 0ms),
                .round_trip = to_millis16(supplier.round_trip(now)),
                .kbps = static_cast<std::uint32_t>(is_tried ? line.trial_bps / 1e3 : 0)});
  }
}

Duration Puller::order_interval(LocalTime now, const Rung& rung) const {
  const Supplier& supplier = *rung.supplier;
  const Terms& terms = rung.terms;
  const Duration slack =
      context_.feed.beacon().latency - supplier.offer.age - Duration(terms.last_lead);
  const bool is_hurried = slack < 3 * (terms.round_trip + kReportDelay);
  // With many feeds, the orders for what a busy server is late with would make it later still.
  const bool is_spared = context_.shares_datagrams && !is_hurried &&
                         (supplier.offer.room.is_short_of_time || supplier.offer.gives_way);
  const auto spaced = [&](Duration wanted) {
    return std::max<Duration>({wanted, supplier.spacing(), is_spared ? 38ms : 0ms});
  };
  if (terms.stripe.empty() || supplier.last_terms.stripe.empty()) return spaced(8ms);
  if (quiet_since_) return spaced(now < *quiet_since_ + 2s ? 18ms : 58ms);
  if (is_hurried) return 8ms;
  if (has_just_lost(now, rung)) {
    return spaced(std::max<Duration>(18ms, terms.gathering - 2ms));
  }
  return 38ms + terms.gathering;
}

// An order that lists nothing only confirms what has come. It is in time if it gets there before
// the supplier would guard those symbols with parity, so a late one costs bytes and no frame.
Duration Puller::pause_in_orders(LocalTime now, const Rung& rung, Duration interval) const {
  const Supplier& supplier = *rung.supplier;
  const Terms& terms = rung.terms;
  const auto is_whole = [](const Stream& stream) { return stream.missing().empty(); };
  if (plan_.front().supplier != &supplier || choice_.ladder().carriers.size() > 1 ||
      terms.gathering == 0ms || !may_leave_be(now, supplier) || has_just_lost(now, rung) ||
      !std::ranges::all_of(context_.feed.streams(), is_whole))
    return {};
  const Duration time_to_confirm = context_.feed.beacon().latency - supplier.offer.age -
                                   terms.gathering - std::max(terms.reserve_lead, terms.last_lead) -
                                   terms.round_trip - (2 * kReportDelay);
  for (const Duration resting : kRestingOrderIntervals) {
    if (resting <= time_to_confirm) return std::max<Duration>(resting - interval, 0ms);
  }
  return {};
}

void Puller::send_order(LocalTime now, FeedTime feed_now, Supplier& supplier, Terms terms) {
  supplier.last_terms = terms;
  const Duration way_there = supplier.round_trip(now) - supplier.transit(now);
  if (!context_.ration.gives_way) {
    terms.useless_lead = std::max(
        terms.useless_lead,
        to_millis16(std::max(starts_at_ - feed_now - way_there, lead_after_break(feed_now))));
  }
  Order order{.settled = static_cast<std::uint32_t>(supplier.arrivals.settled(now)),
              .quiet = now > supplier.arrivals.last_at() + terms.gathering + 30ms,
              .receipt = supplier.receipt,
              .terms = terms,
              .probe = probe_in_order(now, supplier)};
  const auto flush = [&] {
    order.count = ++supplier.order_count;
    context_.send(now, supplier.path, FeedMessage::kOrder, order);
    order.reports.clear();
    order.probe.reset();
  };
  size_t bytes = 0;
  for (const Stream& stream : context_.feed.streams()) {
    // A report says that the node has all that it does not list, up to `end`. So for an empty
    // stream `end` is put well before anything that the server holds.
    const Seq end =
        stream.end_seq() - (stream.end_seq() == stream.begin_seq() ? Stream::kMaxWindow : 0);
    for (LossReport& report : report_losses(stream.tag(), stream.missing(), end)) {
      if (bytes > 0 && bytes + listed_bytes(report) > kMaxReportBytes) {
        flush();
        bytes = 0;
      }
      bytes += listed_bytes(report);
      order.reports.push_back(std::move(report));
    }
  }
  flush();
  supplier.ordered_at = now;
}

Duration Puller::probe_interval(LocalTime now, const Supplier& supplier, bool searching) const {
  const bool is_in_use = supplier.use != Use::kCandidate;
  if (supplier.offer.room.turns_away && !supplier.meter.has_missed(now, 1)) return 1s;
  // Quick probes and their answers would fill such a line by themselves.
  if (context_.ration.lines.at(supplier.path.line).is_clogged) return is_in_use ? 200ms : 1s;
  if (searching) return now > *quiet_since_ + 2s ? 100ms : is_in_use ? 18ms : 48ms;
  if (const auto interval = idle_probe_interval(now, context_, supplier)) return *interval;
  // Others may be waiting for this node's seat.
  const bool has_news =
      supplier.use == Use::kMain && context_.is_dead_end && now < passed_on_at_ + kFarewell;
  // An unlisted relay draws the feed until it hears that it has left the ladder.
  const bool is_released =
      supplier.is_needless && !is_in_use && supplier.told.first != Use::kCandidate;
  if (has_news || is_released || is_open_question(now, supplier, main()))
    return quick_probe_interval(supplier);
  const Duration usual = usual_probe_interval(supplier);
  // With no slack, the first backup's offers must be fresh when it is needed.
  const bool is_needed_fresh =
      supplier.use == Use::kFirstBackup && main()->last_terms.gathering == 0ms;
  return may_leave_be(now, supplier) && !is_needed_fresh ? resting_probe_interval(supplier, usual)
                                                         : usual;
}

Duration Puller::usual_probe_interval(const Supplier& supplier) const {
  if (supplier.use == Use::kMain) return supplier.last_terms.gathering > 20ms ? 200ms : 100ms;
  if (context_.duty == Duty::kIdle) return 1s;
  // Two sources that both lead must find that out soon.
  const bool is_rival = supplier.role == Role::kSource && context_.role == Role::kSource;
  // The source's uplink is spared.
  const bool is_spared = supplier.role == Role::kSource && !context_.is_server();
  return (supplier.use == Use::kFirstBackup && !is_spared) || is_rival ? 200ms : 1s;
}

bool Puller::is_probe_due(LocalTime now, const Supplier& supplier, bool searching) const {
  return is_due(context_, now, supplier.probed_at,
                std::max(probe_interval(now, supplier, searching), 2 * supplier.spacing()));
}

std::optional<ProbeAgain> Puller::probe_in_order(LocalTime now, Supplier& supplier) {
  if (supplier.use != Use::kMain || !may_leave_be(now, supplier) ||
      now >= supplier.told_at + kTellsWithin || supplier.meter.is_size_test_due(now) ||
      supplier.offer.epoch_start || !is_probe_due(now, supplier, /*searching=*/false))
    return std::nullopt;
  Probe probe;
  note_probe(now, supplier, probe);
  return ProbeAgain{probe.number, context_.feed.frontier().beacon, spares_beacon()};
}

FeedTime Puller::spares_beacon() const {
  const Stream* spares = context_.feed.spares();
  return spares != nullptr ? spares->signed_epoch().beacon.body.time : FeedTime{};
}

void Puller::note_probe(LocalTime now, Supplier& supplier, Probe& probe) {
  scout_.note_probe(
      supplier.path,
      {.sent = now,
       .usual_interval = usual_probe_interval(supplier),
       .is_in_doubt = supplier.meter.answers() == 0 || supplier.meter.has_missed(now, 2),
       .misses_feed = &supplier == main() && quiet_since_ && context_.duty != Duty::kIdle &&
                      context_.feed.beacon().input == InputState::kReceiving});
  supplier.meter.send(now, probe);
  supplier.probed_at = now;
}

void Puller::send_probe(LocalTime now, Supplier& supplier) {
  if (context_.links.find(supplier.id()) == nullptr) return;
  const Frontier frontier = context_.feed.frontier();
  has_drawn_ = has_drawn_ || (main() != nullptr && main()->offer.frontier.holes);
  // An edge is idle only until its clock locks, and keeps its place meanwhile. It wakes its backups
  // last, so that a scarce seat at the source goes to its main supplier.
  const bool depends_on_it = context_.is_server() ? context_.duty != Duty::kIdle
                                                  : supplier.use == Use::kMain || has_drawn_;
  Probe probe{.use = depends_on_it ? supplier.use : Use::kCandidate,
              .epoch = frontier.epoch,
              .beacon = frontier.beacon,
              .main = context_.parent.value_or(NodeId{}),
              .site = context_.site ? site_id(*context_.site) : SiteId::kNone,
              .heard_ago = to_millis16(now - supplier.heard_at() + supplier.meter.round_trip()),
              .capture = frontier.capture,
              .holes = frontier.holes,
              .spared = frontier.spared,
              .spares_beacon = spares_beacon(),
              .is_joining = context_.feed.is_joining(now),
              .is_dead_end = context_.is_dead_end};
  if (!context_.is_server() && supplier.use == Use::kMain) probe.home = scout_.home();
  if (context_.role == Role::kRelay && supplier.leads() && context_.duty != Duty::kIdle &&
      now < first_chose_at_ + kBidsFor && supplier.meter.answers() >= 4 &&
      supplier.meter.loss() < kLossOfBidder && supplier.fitness(now, context_) == Fitness::kFit &&
      !context_.is_dead_end &&
      context_.uplink_bps.value_or(HUGE_VAL) > kFeedsOfBidder * context_.feed.beacon().full_bps())
    probe.bid = to_millis16(supplier.meter.round_trip());
  if (const auto rung = std::ranges::find(plan_, &supplier, &Rung::supplier); rung != plan_.end()) {
    probe.last_lead = rung->terms.last_lead;
  }
  note_probe(now, supplier, probe);
  supplier.told_at = now;
  supplier.told = {probe.use, probe.main};
  context_.send(now, supplier.path, TreeMessage::kProbe, probe);
}

Appetite Puller::appetite(LocalTime now) const {
  const Beacon& beacon = context_.feed.beacon();
  Appetite appetite{.feed_bps = beacon.bits_per_second,
                    .return_bps = beacon.full_bps() - beacon.bits_per_second};
  appetite.seals_bps = std::min(kBitsOfASeal * beacon.frames_per_second, appetite.feed_bps / 10);
  if (main() == nullptr) return appetite;
  const MainState state = choice_.ladder().main_state;
  const Duration backlog = main()->offer.frontier.capture - main()->delivered;
  appetite.is_pressed =
      state >= MainState::kBehind ||
      backlog > (beacon.latency - main()->offer.age - main()->round_trip(now)) / 2;
  appetite.is_held_up_above =
      main()->offer.room.is_short_of_time || main()->offer.room.load_percent >= kFullPercent;
  for (const auto& [path, supplier] : scout_.suppliers()) {
    if (state == MainState::kSilent ? supplier.use != Use::kCandidate : supplier.use == Use::kMain)
      appetite.uses.set(path.line);
    if (supplier.fitness(now, context_) < Fitness::kResting) continue;
    appetite.reaches.set(path.line);
    if (path.peer != main()->id()) appetite.has_choice.set(path.line);
  }
  return appetite;
}

const Supplier* Puller::backup() const {
  const auto rung =
      std::ranges::find_if(plan_, [](const Rung& one) { return one.supplier->use != Use::kMain; });
  return rung != plan_.end() ? rung->supplier : nullptr;
}

Duration Puller::lowest_latency(LocalTime now) const {
  return lockstep::lowest_latency(situation(now), context_, scout_.suppliers(), *main(),
                                  receiver_.largest_frame_bytes(now));
}

Supply Puller::supply(LocalTime now) const {
  if (context_.leading || context_.spare_age) {
    const Duration age = context_.spare_age.value_or(context_.feed.beacon().age);
    return {true, {context_.self}, age, age, age};
  }
  if (plan_.empty()) return {};
  const Offer& offer = main()->offer;
  const Terms& terms = plan_.front().terms;
  const Duration transit = main()->transit(now) + kHandlingTime + terms.gathering;
  const Duration repaired = std::min(
      std::max<Duration>(offer.repaired_age, offer.age + terms.round_trip + kReportDelay),
      Duration(context_.feed.beacon().latency) - std::max(terms.reserve_lead, terms.last_lead));
  Supply supply{.ready = context_.clock.has_mapping() && now < context_.feed.beacon_rose_at() + 2s,
                .path = offer.path,
                .age = offer.age + transit,
                .usual_age = offer.usual_age + main()->meter.usual_transit(),
                .repaired_age = std::max<Duration>(repaired, offer.age) + transit};
  supply.path.resize(std::min(supply.path.size(), kMaxDepth - 1));
  supply.path.push_back(context_.self);
  supply.capture_lag = claim_lag_;
  supply.narrowest_kbps = offer.narrowest_kbps;
  supply.gives_way = gives_way();
  return supply;
}

}  // namespace lockstep
