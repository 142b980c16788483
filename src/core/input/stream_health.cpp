#include "core/input/stream_health.h"

#include <algorithm>
#include <utility>

namespace lockstep::io {
namespace {

constexpr Duration kLongestWithoutTable = 500ms;
/// The standard leaves this to the user, and allows 5 s at most for video and audio.
constexpr Duration kLongestWithoutPid = 5s;
constexpr Duration kLongestPcrStep = 100ms;
constexpr std::uint8_t kPatTable = 0;
constexpr std::uint8_t kPmtTable = 2;
/// CAT, NIT, SDT and EIT.
constexpr std::array<ts::Pid, 4> kOtherTablePids{0x01, 0x10, 0x11, 0x12};
/// MPEG-1, MPEG-2, AAC, AAC in LATM, AC-3 and E-AC-3. Subtitles and data may rest for any time.
constexpr std::array<std::uint8_t, 6> kAudioTypes{0x03, 0x04, 0x0f, 0x11, 0x81, 0x87};

}  // namespace

void StreamHealth::add(LocalTime arrived, ByteView bytes) {
  // An input that stops has an alarm of its own, and is no fault in the stream.
  if (arrived - now_ > kLongestWithoutTable) {
    for (auto& [pid, track] : tracks_) track.seen.reset();
  }
  now_ = std::max(now_, arrived);
  aligner_.add(bytes);
  if (!tracks_.empty()) check_absences();
}

void StreamHealth::restart() {
  aligner_.reset();
  tables_ = {};
  tracks_.clear();
}

void StreamHealth::take_packet(const ts::Packet& packet) {
  if (const size_t junk = std::exchange(junk_bytes_, 0); junk > 0 && !tracks_.empty()) {
    count(StreamError::kSyncByte);
    // One bad sync byte, with the next in its place, does not lose the lock.
    if (junk != aligner_.stride()) count(StreamError::kSyncLoss);
  }
  if (packet.has_error()) count(StreamError::kTransport);
  const ts::Pid pid = packet.pid();
  if (packet.has_error() || pid == ts::kNullPid) return;
  Track& track = tracks_[pid];
  if (!check_counter(track, packet)) return;

  tables_.add(packet);
  const auto& programs = tables_.programs();
  const bool is_pmt = std::ranges::count(programs, pid, &ts::Program::pmt_pid) > 0;
  if (is_pmt || pid == ts::kPatPid || std::ranges::count(kOtherTablePids, pid) > 0) {
    check_tables(track, packet, is_pmt);
  } else {
    track.seen = now_;
  }
  if (std::ranges::count(programs, pid, &ts::Program::pcr_pid) > 0) check_pcr(track, packet);
}

bool StreamHealth::check_counter(Track& track, const ts::Packet& packet) {
  const std::optional<unsigned> last = std::exchange(track.counter, packet.counter());
  if (!last || packet.discontinuity()) return true;
  const unsigned advance = (packet.counter() - *last) % 16;
  const bool is_repeat = packet.has_payload() && advance == 0;
  const bool was_repeated = std::exchange(track.was_repeated, is_repeat);
  if (is_repeat && !was_repeated) return false;
  if (advance != (packet.has_payload() ? 1U : 0U)) {
    count(StreamError::kContinuity);
    // Or the table that it cut would count again, as a CRC error.
    track.sections = {};
  }
  return true;
}

void StreamHealth::check_tables(Track& track, const ts::Packet& packet, bool is_pmt) {
  const bool is_pat = packet.pid() == ts::kPatPid;
  if (packet.scrambled()) {
    if (is_pat || is_pmt) count(is_pat ? StreamError::kPat : StreamError::kPmt);
    return;
  }
  for (const Bytes& section : track.sections.add(packet)) {
    if (section[0] == (is_pat ? kPatTable : kPmtTable)) {
      track.seen = now_;
    } else if (is_pat) {
      count(StreamError::kPat);
    }
  }
  count(StreamError::kCrc, track.sections.take_failures());
}

void StreamHealth::check_pcr(Track& track, const ts::Packet& packet) {
  const std::optional<ts::Ticks> pcr = packet.pcr();
  if (!pcr) return;
  const std::optional<ts::Ticks> last = std::exchange(track.pcr, pcr);
  const Duration waited = now_ - std::exchange(track.pcr_arrived, now_);
  if (!last || packet.discontinuity()) return;
  const Duration step = ts::to_duration(ts::ticks_between(*last, *pcr));
  if (step < 0s || step > kLongestPcrStep) count(StreamError::kPcrDiscontinuity);
  // The wait alone would count the network's jitter against the muxer.
  if (step > kLongestPcrStep && waited > kLongestPcrStep) count(StreamError::kPcrRepetition);
}

void StreamHealth::check_absences() {
  expect_within(kLongestWithoutTable, ts::kPatPid, StreamError::kPat);
  for (const ts::Program& program : tables_.programs()) {
    expect_within(kLongestWithoutTable, program.pmt_pid, StreamError::kPmt);
    for (const ts::Stream& stream : program.streams) {
      if (stream.video_codec() || std::ranges::count(kAudioTypes, stream.type) > 0) {
        expect_within(kLongestWithoutPid, stream.pid, StreamError::kPid);
      }
    }
  }
}

void StreamHealth::expect_within(Duration limit, ts::Pid pid, StreamError error) {
  std::optional<LocalTime>& seen = tracks_[pid].seen;
  if (seen && now_ - *seen <= limit) return;
  if (seen) count(error);
  seen = now_;
}

}  // namespace lockstep::io
