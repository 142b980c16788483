#include "core/feed/messages.h"

#include "core/feed/parity.h"

namespace lockstep {
namespace {

constexpr size_t kMaxRunBytes = 1000;

void put_varint(Bytes& out, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7U) out.push_back(static_cast<std::uint8_t>(value | 0x80U));
  out.push_back(static_cast<std::uint8_t>(value));
}

std::uint64_t take_varint(Reader& reader) {
  std::uint64_t value = 0;
  for (unsigned shift = 0; shift < 35; shift += 7) {
    const auto byte = reader.take<std::uint8_t>();
    value |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) break;
  }
  return value;
}

}  // namespace

void write_members(Writer& writer, std::span<const Seq> members) {
  std::array<std::uint8_t, kMaxGroupSpan / 8> bits{};
  for (const Seq member : members) {
    const Seq place = member - members.front();
    bits[place / 8] |= 1U << (place % 8);
  }
  const size_t size = ((members.back() - members.front()) / 8) + 1;
  writer.put(static_cast<std::uint8_t>(size));
  writer.raw(ByteView(bits).first(size));
}

std::vector<Seq> read_members(Reader& reader, Seq first) {
  const ByteView bits = reader.raw(reader.take<std::uint8_t>());
  std::vector<Seq> members;
  for (size_t place = 0; place < bits.size() * 8 && members.size() < kMaxGroupMembers; ++place) {
    if (((bits[place / 8] >> (place % 8)) & 1U) != 0) members.push_back(first + place);
  }
  return members;
}

// Each run of missing symbols is the count of those held before it, doubled, plus 1 if the run's
// length follows. Most runs are of one symbol, and take one byte.
std::vector<LossReport> report_losses(StreamTag stream, std::span<const Seq> missing, Seq end) {
  Seq position = missing.empty() ? end : missing.front();
  std::vector<LossReport> reports{{.stream = stream, .from = static_cast<std::uint32_t>(position)}};
  for (size_t at = 0; at < missing.size();) {
    if (reports.back().runs.size() >= kMaxRunBytes) {
      const auto split = static_cast<std::uint32_t>(position);
      reports.back().to = split;
      reports.back().is_last = false;
      reports.push_back({.stream = stream, .from = split, .is_first = false});
    }
    size_t length = 1;
    while (at + length < missing.size() && missing[at + length] == missing[at] + length) ++length;
    put_varint(reports.back().runs, ((missing[at] - position) * 2) + (length > 1 ? 1 : 0));
    if (length > 1) put_varint(reports.back().runs, length);
    position = missing[at] + length;
    at += length;
  }
  reports.back().to = static_cast<std::uint32_t>(end);
  return reports;
}

void read_losses(const LossReport& report, Seq low, Seq high, std::vector<Seq>& missing) {
  Seq position = unwrap(report.from, low);
  for (Reader reader(report.runs); !reader.rest().empty() && position < high;) {
    const std::uint64_t held = take_varint(reader);
    const Seq first = position + (held / 2);
    position = first + (held % 2 == 1 ? take_varint(reader) : 1);
    for (Seq seq = std::max(first, low); seq < std::min(position, high); ++seq) {
      missing.push_back(seq);
    }
  }
}

}  // namespace lockstep
