#include "core/feed/outlet.h"

namespace lockstep {

void append_parity(Bytes& message, const Stream& stream, std::span<const Seq> members,
                   std::uint8_t row) {
  Writer writer(message);
  writer.put(stream.tag());
  writer.put(static_cast<std::uint32_t>(members.front()));
  writer.put(row);
  write_members(writer, members);

  const size_t head_bytes = message.size();
  for (size_t rank = 0; rank < members.size(); ++rank) {
    const ByteView symbol = stream.symbol(members[rank]);
    message.resize(std::max(message.size(), head_bytes + symbol.size()));
    add_multiple(MutableBytes(message).subspan(head_bytes), parity_coefficient(row, rank), symbol);
  }
}

Bytes& Outlet::start_message(FeedMessage type) {
  thread_local Bytes message;
  message.clear();
  Writer writer(message);
  writer.put(type);
  writer.put(static_cast<std::uint32_t>(++last_number_));
  return message;
}

LinkNumber Outlet::send_symbol(const Stream& stream, Seq seq) {
  Bytes& head = start_message(FeedMessage::kData);
  Writer writer(head);
  writer.put(stream.tag());
  writer.put(static_cast<std::uint32_t>(seq));
  turn_.links.send(turn_.now, child_, head, stream.symbol(seq));
  return last_number_;
}

void Outlet::send_parity(const Stream& stream, std::span<const Seq> members) {
  Bytes& message = start_message(FeedMessage::kParity);
  // Rows follow the link number, so that a group's rows differ, and mostly differ from those of
  // another parent's group with the same members.
  append_parity(message, stream, members, static_cast<std::uint8_t>(last_number_));
  turn_.links.send(turn_.now, child_, message);
  spent_ += static_cast<double>(wire_bytes(message.size()));
  ++turn_.counters.repairs;
}

void Outlet::send_pulse() {
  turn_.links.send(turn_.now, child_, start_message(FeedMessage::kPulse));
}

}  // namespace lockstep
