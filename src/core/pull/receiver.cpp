#include "core/pull/receiver.h"

namespace lockstep {
namespace {

constexpr Duration kDistrust = 30s;
constexpr Duration kDoubt = 3s;
/// A server stops a second after its last order.
constexpr Duration kLongestAnswer = 2s;
constexpr Duration kStep = 100ms;
constexpr Duration kLongestStep = 500ms;
constexpr double kLeastPackets = 25;
/// A path with less of a step's packets tells too little of the line.
constexpr double kBusyShare = 0.15;

/// Whether a backup has sent a symbol long before it was to. That is mostly a plan that has just
/// changed. But if such symbols were taken, a lying backup could put one into every frame.
bool is_unasked(const Supplier& from, const Stream& stream, Seq seq, FeedTime now) {
  constexpr Seq kLookBack = 32;
  constexpr Duration kMargin = 150ms;
  if (!from.last_terms.stripe.empty()) return false;
  for (Seq before = seq - 1; before >= seq - kLookBack; --before) {
    if (const Stream::Slot* slot = stream.find(before)) {
      return slot->deadline() > now + from.last_terms.fill_lead + kMargin;
    }
  }
  return false;
}

}  // namespace

Receiver::Receiver(TreeContext& context, Suppliers& suppliers)
    : context_(context), suppliers_(suppliers), lines_(context.links.lines().size()) {}

void Receiver::handle_packet(LocalTime now, LocalTime arrived, Supplier& from, ByteView message) {
  Reader reader(message);
  const auto type = reader.take<FeedMessage>();
  const auto head = reader.take<DataHead>();
  // Symbols are taken only from those that were asked, or any relay could put lies into frames.
  if (!reader.ok() || now > from.ordered_at + kLongestAnswer) return;
  const Duration transit = context_.clock.has_mapping()
                               ? time_since(head.sent, context_.clock.to_feed(arrived))
                               : from.meter.usual_transit();
  const bool was_dark = arrived > from.heard_at() + kStep;
  from.arrivals.add(arrived, head.link_number, message.size(), transit);
  if (was_dark && from.arrivals.last_outage_at() == arrived) from.returned_at = now;
  from.gauge.add(arrived, head, wire_bytes(message.size()));
  ++from.symbols_brought;
  from.receipt.add(head.sent, transit);

  Stream* stream = context_.feed.find(head.stream);
  if (stream == nullptr || (from.distrust.holds(now) && from.id() != context_.parent)) return;
  if (type != FeedMessage::kPacked) return store(now, from, *stream, type, head.seq, reader.rest());
  bool is_first = true;
  from.unpacker.read(head.link_number, reader.rest(), [&](Low24 seq, ByteView symbol) {
    if (!std::exchange(is_first, false)) ++from.symbols_brought;
    store(now, from, *stream, FeedMessage::kData, seq, symbol);
  });
}

void Receiver::store(LocalTime now, Supplier& from, Stream& stream, FeedMessage type, Low24 low_seq,
                     ByteView body) {
  const Seq seq = low_seq.nearest_to(stream.end_seq());
  if (now < in_doubt_until_ && context_.clock.has_mapping() &&
      is_unasked(from, stream, seq, context_.clock.to_feed(now))) {
    return;
  }
  if (now < in_doubt_until_ && from.id() == context_.parent && is_asking_a_backup(now) &&
      (type == FeedMessage::kParity || stream.is_suspect(seq))) {
    return;
  }
  if (type == FeedMessage::kParity) {
    Reader reader(body);
    const auto row = reader.take<std::uint8_t>();
    const std::vector<Seq> members = read_members(reader, seq);
    if (reader.ok()) stream.add_parity({now, from.id()}, members, row, reader.rest());
  } else if (type == FeedMessage::kData) {
    stream.add_symbol({now, from.id()}, seq, body);
    if (const Stream::Slot* slot = stream.find(seq)) {
      from.delivered = std::min(std::max(from.delivered, slot->capture), stream.newest_capture());
      if (slot->last) largest_frame_bytes_.add(now, (slot->index + 1U) * stream.symbol_bytes());
    }
  }
}

bool Receiver::is_asking_a_backup(LocalTime now) const {
  return std::ranges::any_of(suppliers_, [&](const auto& entry) {
    const Supplier& one = entry.second;
    return one.id() != context_.parent && now < one.needed_until && !one.distrust.holds(now);
  });
}

void Receiver::frame_rejected(LocalTime now, NodeId supplier) {
  for (auto& [path, one] : suppliers_) {
    if (path.peer == supplier) one.distrust.start(now, kDistrust);
  }
  in_doubt_until_ = kLongAgo;
}

void Receiver::frame_spoiled(LocalTime now) { in_doubt_until_ = now + kDoubt; }

void Receiver::measure_lines(LocalTime now) {
  for (size_t line = 0; line < lines_.size(); ++line) {
    if (now >= lines_[line].step_began + kStep) take_step(now, static_cast<LineIndex>(line));
  }
}

std::optional<LineCapacity::Limit> Receiver::gauged(LineIndex line) const {
  std::optional<LineCapacity::Limit> widest;
  for (const auto& [path, supplier] : suppliers_) {
    const bool is_fresh =
        supplier.gauge.measured_at() + LineGauge::kMemory > lines_[line].step_began;
    const std::optional<double> bps = supplier.gauge.bps();
    if (path.line != line || !is_fresh || !bps) continue;
    widest =
        widest ? LineCapacity::Limit{std::max(*bps, widest->bps)} : LineCapacity::Limit{*bps, path};
  }
  return widest;
}

void Receiver::take_step(LocalTime now, LineIndex index) {
  Line& line = lines_[index];
  double sent = 0;
  for (const auto& [path, supplier] : suppliers_) {
    if (path.line == index) sent += supplier.arrivals.sent_in_step();
  }
  if (sent < kLeastPackets && now < line.step_began + kLongestStep) return;

  LineCapacity::Step step{.traffic = {.sent = sent, .queue = kForever, .longest_queue = kForever},
                          .length = now - std::exchange(line.step_began, now)};
  int busy_paths = 0;
  for (auto& [path, supplier] : suppliers_) {
    if (path.line != index || supplier.meter.answers() == 0) continue;
    const Arrivals::Step one = supplier.arrivals.take_step(now, supplier.meter.usual_transit());
    Arrivals::Step& all = step.traffic;
    all.wire_bytes += one.wire_bytes;
    if (one.sent <= kBusyShare * sent) continue;
    all.received = std::max(all.received, sent * (1 - one.loss()));
    all.queue = std::min(all.queue, one.queue);
    all.longest_queue = std::min(all.longest_queue, one.longest_queue);
    step.round_trip = std::max(step.round_trip, supplier.round_trip(now));
    step.only_path = path;
    ++busy_paths;
  }
  step.gauged = gauged(index);
  const auto is_elsewhere = [&](const auto& entry) {
    return entry.first.line == index && entry.first.peer != step.only_path->peer;
  };
  if (busy_paths != 1 || std::ranges::none_of(suppliers_, is_elsewhere)) step.only_path.reset();
  if (step.length >= 2 * kLongestStep) return;
  const double feed_bps = wire_bps(context_.feed.beacon().full_bps());
  if (busy_paths > 0 && sent >= kLeastPackets) {
    line.capacity.observe(now, step, feed_bps);
  } else {
    line.capacity.observe_trickle(now, step, feed_bps);
  }
}

void Receiver::describe_lines(Situation& situation, bool is_catching_up) const {
  const auto usable = [](std::optional<double> stated) {
    return stated ? std::max(*stated / 2, (0.99 * *stated) - kOtherTrafficBps) : stated;
  };
  situation.host_bps = usable(context_.rates.downlink_bps);
  for (size_t index = 0; index < lines_.size(); ++index) {
    const std::optional<double> stated = tighter(context_.links.lines()[index].downlink_bps,
                                                 context_.rates.lines.at(index).downlink_bps);
    std::optional<double> bps = tighter(tighter(usable(stated), situation.host_bps),
                                        context_.rates.lines.at(index).measured_downlink_bps);
    const std::optional<double> found =
        lines_[index].capacity.limit(wire_bps(situation.beacon.full_bps()), is_catching_up);
    if (const std::optional<Path> path = lines_[index].capacity.only_seen_on()) {
      situation.path_bps[*path] = *found;
    } else {
      bps = tighter(bps, found);
    }
    situation.line_bps.push_back(bps);
    if (lines_[index].capacity.is_crowded()) {
      situation.crowded_lines.insert(static_cast<LineIndex>(index));
    }
  }
}

}  // namespace lockstep
