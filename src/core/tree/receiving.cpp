#include "core/tree/receiving.h"

#include "core/feed/messages.h"

namespace lockstep {
namespace {

constexpr Duration kDistrust = 30s;

}  // namespace

void receive_from(LocalTime now, TreeContext& context, Candidate& server, bool is_heeded,
                  ByteView message) {
  Reader reader(message);
  const auto type = reader.take<FeedMessage>();
  const auto link_number = reader.take<std::uint32_t>();
  if (!reader.ok()) return;
  // The answer to a rescue bears an old number, and does not show that the feed is getting through.
  if (server.arrivals.add(now, link_number, message.size())) server.heard_at = now;

  Stream* stream = context.feed.find(reader.take<StreamTag>());
  if (stream == nullptr || !is_heeded) return;
  const Seq seq = unwrap(reader.take<std::uint32_t>(), stream->end_seq());
  if (type != FeedMessage::kPulse) server.served_at = now;
  if (reader.rest().size() >= stream->symbol_bytes()) server.tails = {};
  if (type == FeedMessage::kParity) {
    const auto row = reader.take<std::uint8_t>();
    const std::vector<Seq> members = read_members(reader, seq);
    if (reader.ok()) stream->add_parity({now, server.id}, members, row, reader.rest());
  } else if (type == FeedMessage::kData && reader.ok()) {
    stream->add_symbol({now, server.id}, seq, reader.rest());
    const Stream::Slot* slot = stream->find(seq);
    if (slot != nullptr && slot->capture > server.delivered &&
        slot->capture <= stream->newest_capture()) {
      if (slot->size < stream->symbol_bytes()) server.tails.add(slot->index);
      server.delivered = slot->capture;
      server.delivered_at = now;
    }
  }
}

void distrust(LocalTime now, Candidate& server) {
  if (now >= server.distrusted_until) ++server.offences;
  server.distrusted_until = now + kDistrust * (1U << std::min(server.offences - 1, 7U));
  server.rejected_at = now;
}

}  // namespace lockstep
