#include "core/fanout/outlet.h"

#include "core/feed/packing.h"

namespace lockstep {
namespace {

/// What waits for flush(). One outlet is in use at a time, so all share its memory.
struct Waiting {
  Bytes heads;
  std::vector<ByteView> symbols;
};
thread_local Waiting waiting;

}  // namespace

DataHead Outlet::next_head(const Stream& stream, Seq seq) {
  return {++last_number_, stamp_of(now()), stream.tag(), seq};
}

LinkNumber Outlet::send_symbol(const Stream& stream, Seq seq) {
  const ByteView symbol = stream.symbol(seq);
  if (!waiting.symbols.empty() && waiting.symbols.front().size() != symbol.size()) flush();
  Writer writer(waiting.heads);
  writer.put(FeedMessage::kData);
  writer.put(next_head(stream, seq));
  waiting.symbols.push_back(symbol);
  return last_number_;
}

void Outlet::flush() {
  if (waiting.symbols.empty()) return;
  turn_.links.send_run(turn_.now, path_, {.heads = waiting.heads, .bodies = waiting.symbols});
  waiting.heads.clear();
  waiting.symbols.clear();
}

void Outlet::send_packed(const Stream& stream, std::span<const Seq> symbols,
                         const std::function<void(Seq, LinkNumber)>& sent) {
  flush();
  Packer packer(stream.symbol_bytes(), [&](ByteView body) {
    turn_.links.send(turn_.now, path_, encode(FeedMessage::kPacked, next_head(stream, symbols[0])),
                     body);
  });
  for (const Seq seq : symbols) {
    packer.add(seq, stream.symbol(seq));
    sent(seq, last_number_ + 1);
  }
  packer.finish();
}

void Outlet::send_parity(const Stream& stream, std::span<const Seq> members) {
  thread_local Bytes message;
  message.clear();
  Writer writer(message);
  writer.put(FeedMessage::kParity);
  writer.put(next_head(stream, members.front()));
  // Rows follow the link number, so that a group's rows differ, and mostly differ from those of
  // another supplier's group with the same members.
  const auto row = static_cast<std::uint8_t>(last_number_);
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
