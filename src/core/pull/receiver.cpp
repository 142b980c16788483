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
/// In a shared queue each flow gets a part in proportion to what it sends, and TCP then yields.
/// That costs much loss, so it is only for catching up.
constexpr double kPushInCrowd = 1.6;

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

LineNote Receiver::handle_packet(LocalTime now, LocalTime arrived, Supplier& from,
                                 ByteView message) {
  Reader reader(message);
  const auto type = reader.take<FeedMessage>();
  const auto head = reader.take<DataHead>();
  // Symbols are taken only from those that were asked, or any relay could put lies into frames.
  if (!reader.ok() || now > from.ordered_at + kLongestAnswer) return {};
  const Duration transit = context_.clock.has_mapping()
                               ? time_since(head.sent, context_.clock.to_feed(arrived))
                               : from.meter.usual_transit();
  const bool was_dark = arrived > from.heard_at() + kStep;
  Arrivals::Packet packet = from.arrivals.add(arrived, head.link_number, message.size(), transit);
  if (was_dark && from.arrivals.last_outage_at() == arrived) from.returned_at = now;
  packet.pair_gap = from.pairs.add(arrived, head.sent);
  const LineNote note{
      from.offer.room.is_narrow_place ? LineNote::Kind::kLeftOut : LineNote::Kind::kPacket,
      from.path, arrived, packet};
  ++from.symbols_brought;
  from.receipt.add(head.sent, transit);

  Stream* stream = context_.feed.find(head.stream);
  from.meter.note_packet(now, stream != nullptr && message.size() >= stream->symbol_bytes(),
                         std::max(packet.sent - 1, 0));
  // What a trial of the line brings would play as scraps.
  if (context_.ration.gives_way) return note;
  if (stream == nullptr || (from.distrust.holds(now) && from.id() != context_.parent)) return note;
  if (type != FeedMessage::kPacked) {
    store(now, from, *stream, type, head.seq, reader.rest());
    return note;
  }
  bool is_first = true;
  from.unpacker.read(head.link_number, reader.rest(), [&](Low24 seq, ByteView symbol) {
    if (!std::exchange(is_first, false)) ++from.symbols_brought;
    store(now, from, *stream, FeedMessage::kData, seq, symbol);
  });
  return note;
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

void Receiver::measure_paths(LocalTime now) {
  if (now < step_began_ + kStep) return;
  double sent = 0;
  for (const auto& [path, supplier] : suppliers_) sent += supplier.arrivals.sent_in_step();
  if (sent < kLeastPackets && now < step_began_ + kLongestStep) return;
  step_began_ = now;
  for (auto& [path, supplier] : suppliers_) {
    if (supplier.meter.answers() > 0)
      supplier.arrivals.take_step(now, supplier.meter.usual_transit());
  }
}

void Receiver::describe_lines(Situation& situation, bool is_catching_up) const {
  situation.host_bps = context_.ration.host_bps;
  for (size_t index = 0; index < context_.links.lines().size(); ++index) {
    Ration::Line line = context_.ration.lines.at(index);
    if (line.is_crowded || line.is_choppy)
      situation.crowded_lines.insert(static_cast<LineIndex>(index));
    if (line.overflows) situation.overfilled_lines.insert(static_cast<LineIndex>(index));
    if (line.bps && line.is_crowded && line.is_measured && is_catching_up)
      *line.bps *= kPushInCrowd;
    situation.line_bps.push_back(tighter(line.bps, situation.host_bps));
    situation.keyframe_bps.at(index) = line.keyframe_bps;
    if (line.path_bps) situation.path_bps.insert(*line.path_bps);
  }
}

}  // namespace lockstep
