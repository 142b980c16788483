#include "core/selection/table_pid.h"

#include <bitstream/mpeg/ts.h>

#include <algorithm>

#include "core/base/codec.h"

namespace lockstep {
namespace {

/// The longest table fills six.
constexpr size_t kMostPacketsInSection = 16;
constexpr size_t kPcrAt = TS_HEADER_SIZE_AF;
constexpr size_t kPcrBytes = TS_HEADER_SIZE_PCR - TS_HEADER_SIZE_AF;
constexpr std::uint8_t kStuffing = 0xff;

/// Appends a packet of stuffing on the PID of `packet`, with its PCR and its discontinuity.
MutableBytes append_blank(const ts::Packet& packet, bool has_payload, Bytes& out) {
  out.resize(out.size() + TS_SIZE, kStuffing);
  const MutableBytes blank = MutableBytes(out).last(TS_SIZE);
  ts_init(blank.data());
  ts_set_pid(blank.data(), packet.pid());
  if (has_payload) ts_set_payload(blank.data());
  if (!packet.pcr() && !packet.discontinuity()) return blank;
  const size_t needed = 1 + (packet.pcr() ? kPcrBytes : 0);
  ts_set_adaptation(blank.data(), has_payload ? needed : TS_SIZE - TS_HEADER_SIZE - 1);
  if (packet.discontinuity()) tsaf_set_discontinuity(blank.data());
  if (packet.pcr()) {
    tsaf_set_pcr(blank.data(), 0);
    std::ranges::copy(packet.bytes().subspan(kPcrAt, kPcrBytes), &blank[kPcrAt]);
  }
  return blank;
}

}  // namespace

void append_null(Bytes& out) {
  out.resize(out.size() + TS_SIZE);
  ts_pad(&out[out.size() - TS_SIZE]);
}

// Its counter stays 0, since a packet without a payload does not step it.
void append_clock_of(const ts::Packet& packet, Bytes& out) { append_blank(packet, false, out); }

std::vector<Bytes> TablePid::read(const ts::Packet& packet) {
  if (!counter_before_) counter_before_ = packet.counter() - 1;
  counter_ = packet.counter();
  if (lacks_start_of(packet)) return {};
  // Packets can pass to the next program in an upgrade, and a reader cannot.
  ts::SectionReader reader;
  ts::for_each_packet(unfinished_, [&](const ts::Packet& earlier) { reader.add(earlier); });
  if (packet.starts_unit()) unfinished_.clear();
  if (unfinished_.size() < kMostPacketsInSection * TS_SIZE) Writer(unfinished_).raw(packet.bytes());
  return reader.add(packet);
}

void TablePid::begin_frame() {
  places_.clear();
  counter_before_.reset();
}

void TablePid::replace(const ts::Packet& packet, ByteView sections, Bytes& frame) {
  if (packet.starts_unit() && !packet.payload().empty() && packet.payload()[0] == 0)
    places_.clear();
  places_.push_back(frame.size());
  const MutableBytes blank = append_blank(packet, true, frame);
  ts_set_cc(blank.data(), packet.counter());
  if (sections.empty()) return fill(blank, false);

  has_written_ = true;
  rest_ = {0};
  Writer(rest_).raw(sections);
  for (const size_t place : places_)
    fill(MutableBytes(frame).subspan(place, TS_SIZE), place == places_.front());
  places_.clear();
}

void TablePid::fill(MutableBytes packet, bool starts_unit) {
  if (starts_unit) ts_set_unitstart(packet.data());
  const MutableBytes payload = packet.last(ts::Packet(packet).payload().size());
  const auto end = rest_.begin() + std::min(std::ssize(rest_), std::ssize(payload));
  std::fill(std::copy(rest_.begin(), end, payload.begin()), payload.end(), kStuffing);
  rest_.erase(rest_.begin(), end);
}

void TablePid::append_repeat(Bytes& out, ByteView section, bool is_discontinuity) const {
  constexpr std::array<std::uint8_t, 1> kDiscontinuity{0x80};
  const size_t start = out.size();
  unsigned counter = 0;
  ts::append_section(out, pid_, counter, section, is_discontinuity ? kDiscontinuity : ByteView{});
  counter = counter_before_.value_or(counter_);
  for (size_t end = out.size(); end > start; end -= TS_SIZE)
    ts_set_cc(&out[end - TS_SIZE], counter--);
}

}  // namespace lockstep
