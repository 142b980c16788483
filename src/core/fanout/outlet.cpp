#include "core/fanout/outlet.h"

namespace lockstep {

Bytes& Outlet::start_message(FeedMessage type, const Stream& stream, Seq seq) {
  thread_local Bytes message;
  message.clear();
  Writer writer(message);
  writer.put(type);
  writer.put(DataHead{static_cast<std::uint32_t>(++last_number_), stamp_of(now()), stream.tag(),
                      static_cast<std::uint32_t>(seq)});
  return message;
}

LinkNumber Outlet::send_symbol(const Stream& stream, Seq seq) {
  turn_.links.send(turn_.now, path_, start_message(FeedMessage::kData, stream, seq),
                   stream.symbol(seq));
  return last_number_;
}

void Outlet::send_parity(const Stream& stream, std::span<const Seq> members) {
  Bytes& message = start_message(FeedMessage::kParity, stream, members.front());
  // Rows follow the link number, so that a group's rows differ, and mostly differ from those of
  // another supplier's group with the same members.
  const auto row = static_cast<std::uint8_t>(last_number_);
  Writer writer(message);
  writer.put(row);
  write_members(writer, members);

  const size_t head_bytes = message.size();
  for (size_t rank = 0; rank < members.size(); ++rank) {
    const ByteView symbol = stream.symbol(members[rank]);
    message.resize(std::max(message.size(), head_bytes + symbol.size()));
    add_multiple(MutableBytes(message).subspan(head_bytes), parity_coefficient(row, rank), symbol);
  }
  turn_.links.send(turn_.now, path_, message);
  spent_ += static_cast<double>(wire_bytes(message.size()));
  ++turn_.counters.repairs;
}

}  // namespace lockstep
