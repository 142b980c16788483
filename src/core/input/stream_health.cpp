#include "core/input/stream_health.h"

#include <algorithm>
#include <utility>

namespace lockstep::io {
namespace {

constexpr Duration kLongestWithoutTable = 500ms;
/// The standard leaves this to the user, and allows 5 s at most for video and audio.
constexpr Duration kLongestWithoutPid = 5s;
constexpr Duration kLongestPcrStep = 100ms;
constexpr Duration kLongestPtsStep = 700ms;
/// The standard sets no interval, but a receiver that has just joined cannot have one yet.
constexpr Duration kLongestWithoutCat = 1s;
/// Of a pause between arrivals, no more than this counts as the stream's own time.
constexpr Duration kLongestPause = 200ms;
constexpr Duration kLongestPictureStep = 10s;

constexpr ts::Pid kCatPid = 0x01;
constexpr std::uint8_t kPatTable = 0;
constexpr std::uint8_t kCatTable = 1;
constexpr std::uint8_t kPmtTable = 2;

struct TableRange {
  ts::Pid pid;
  std::uint8_t first;
  std::uint8_t last;
};

/// 2.2: the PAT, CAT, NIT, SDT, BAT, EIT and TOT. The PMT's PID varies.
constexpr std::array<TableRange, 8> kTablesWithCrc{{{ts::kPatPid, kPatTable, kPatTable},
                                                    {kCatPid, kCatTable, kCatTable},
                                                    {0x10, 0x40, 0x41},
                                                    {0x11, 0x42, 0x42},
                                                    {0x11, 0x46, 0x46},
                                                    {0x11, 0x4a, 0x4a},
                                                    {0x12, 0x4e, 0x6f},
                                                    {0x14, 0x73, 0x73}}};

bool has_crc(ts::Pid pid, std::uint8_t table) {
  return std::ranges::any_of(kTablesWithCrc, [&](const TableRange& range) {
    return range.pid == pid && range.first <= table && table <= range.last;
  });
}

/// For sound that the tables do not name as such. Blu-ray's types for DTS and TrueHD are ATSC's for
/// subtitles and data, but those come in sections.
bool is_audio(const ts::Stream& stream, const ts::PesStart& start) {
  return (start.stream_id & 0xe0U) == 0xc0 || stream.type == 0x82 || stream.type == 0x83;
}

}  // namespace

void StreamHealth::add(LocalTime arrived, ByteView bytes) {
  if (arrived > arrived_) clock_ += std::min(arrived - arrived_, kLongestPause);
  arrived_ = arrived;
  if (stride_ == 0) pat_at_ = clock_;
  aligner_.add(bytes);
  // Without the lock, no other indicator can be judged.
  if (stride_ != 0 && junk_bytes_ <= stride_) check_absences();
}

void StreamHealth::restart() {
  aligner_.reset();
  tables_ = {};
  tracks_.clear();
  listed_.clear();
  stride_ = 0;
  cat_due_.reset();
  is_cat_settled_ = false;
}

Duration StreamHealth::time_without_pictures() const {
  return std::max(clock_ - picture_at_ - picture_step_, Duration{});
}

// 1.2 for each sync byte that is not in its place, until the second in a row is 1.1.
void StreamHealth::take_junk(size_t bytes) {
  const size_t before = std::exchange(junk_bytes_, junk_bytes_ + bytes);
  if (stride_ == 0) return;
  if (before == 0) count(StreamError::kSyncByte);
  if (before <= stride_ && junk_bytes_ > stride_) {
    count(StreamError::kSyncByte);
    count(StreamError::kSyncLoss);
  }
}

void StreamHealth::take_packet(const ts::Packet& packet) {
  const ts::Pid pid = packet.pid();
  if (packet.has_error()) {
    // 2.1, and nothing further is derived from that packet.
    count(StreamError::kTransport);
    tracks_.erase(packet.stated_pid());
    return;
  }
  if (pid == ts::kNullPid) return;
  Track& track = tracks_[pid];
  if (!check_counter(track, packet)) return;
  if (packet.scrambled() && !cat_due_) cat_due_ = clock_ + kLongestWithoutCat;

  if (tables_.add(packet)) follow_tables();
  const auto found = listed_.find(pid);
  Listed* listed = found != listed_.end() ? &found->second : nullptr;
  if (listed != nullptr && listed->stream) {
    check_stream(*listed, packet);
  } else if ((listed != nullptr && listed->is_pmt) ||
             std::ranges::count(kTablesWithCrc, pid, &TableRange::pid) > 0) {
    check_tables(track, listed, packet);
  }
  if (listed != nullptr && listed->is_pcr) check_pcr(*listed, packet);
  watch_pictures(track, listed, packet);
}

// What is newly listed is waited for from now on.
void StreamHealth::follow_tables() {
  const std::map<ts::Pid, Listed> before = std::exchange(listed_, {});
  const auto list = [&](ts::Pid pid) -> Listed& {
    if (const auto listed = listed_.find(pid); listed != listed_.end()) return listed->second;
    const auto known = before.find(pid);
    Listed& listed = listed_[pid] = known != before.end() ? known->second : Listed{};
    if (!std::exchange(listed.is_pmt, false)) listed.table_at = clock_;
    if (!listed.is_steady()) listed.packet_at = listed.pts_at = clock_;
    if (!std::exchange(listed.is_pcr, false)) {
      listed.pcr_at = clock_;
      listed.pcr.reset();
    }
    listed.stream.reset();
    return listed;
  };
  for (const ts::Program& program : tables_.programs()) {
    list(program.pmt_pid).is_pmt = true;
    if (program.pcr_pid != ts::kNullPid) list(program.pcr_pid).is_pcr = true;
    for (const ts::Stream& stream : program.streams) list(stream.pid).stream = stream;
  }
  // Video that leaves a running sender's tables is missed. A new sender need have none.
  const ts::Program* program = tables_.main_program();
  const bool is_first = std::ranges::none_of(
      before, [](const auto& entry) { return entry.second.stream.has_value(); });
  if (is_first && program != nullptr && !program->video()) has_had_pictures_ = false;
}

// 1.4. A packet may come twice, but then with the same payload.
bool StreamHealth::check_counter(Track& track, const ts::Packet& packet) {
  const std::optional<unsigned> last = std::exchange(track.counter, packet.counter());
  const unsigned advance = (packet.counter() - last.value_or(0)) % 16;
  if (packet.has_payload()) {
    const bool is_repeat = last && advance == 0 && track.payload.is_in(packet);
    track.payload.keep(packet);
    if (!std::exchange(track.was_repeated, is_repeat) && is_repeat) return false;
  }
  if (last && advance != (packet.has_payload() ? 1U : 0U)) {
    if (!packet.discontinuity()) count(StreamError::kContinuity);
    // Or the table that it cut would count again, as a CRC error.
    track.sections = {};
  }
  return true;
}

// 1.3.a, 1.5.a, 2.2 and 2.6.
void StreamHealth::check_tables(Track& track, Listed* listed, const ts::Packet& packet) {
  const ts::Pid pid = packet.pid();
  const bool is_pmt = listed != nullptr && listed->is_pmt;
  if (packet.scrambled()) {
    if (pid == ts::kPatPid || is_pmt) count(is_pmt ? StreamError::kPmt : StreamError::kPat);
    return;
  }
  for (const Bytes& section : track.sections.add(packet)) {
    check_section(pid, is_pmt ? listed : nullptr, section[0], true);
  }
  for (const std::uint8_t table : track.sections.failed_tables()) {
    check_section(pid, is_pmt ? listed : nullptr, table, false);
  }
}

void StreamHealth::check_section(ts::Pid pid, Listed* pmt, std::uint8_t table, bool passes_crc) {
  if (pid == ts::kPatPid && table != kPatTable) return count(StreamError::kPat);
  if (pid == kCatPid && table != kCatTable) return count(StreamError::kCat);
  const bool is_pmt = pmt != nullptr && table == kPmtTable;
  if (!is_pmt && !has_crc(pid, table)) return;
  if (!passes_crc) return count(StreamError::kCrc);
  if (pid == ts::kPatPid) pat_at_ = clock_;
  if (pid == kCatPid) is_cat_settled_ = true;
  if (is_pmt) pmt->table_at = clock_;
}

// 2.5. A stream that has stopped is 1.6, and the stamps of a scrambled one cannot be read.
void StreamHealth::check_stream(Listed& listed, const ts::Packet& packet) {
  listed.packet_at = clock_;
  if (packet.scrambled()) listed.pts_at = clock_;
  if (listed.is_steady()) expect_within(kLongestPtsStep, listed.pts_at, StreamError::kPts);
  const std::optional<ts::PesStart> start = ts::pes_start(packet);
  if (!start) return;
  if (start->pts) listed.pts_at = clock_;
  listed.stream->is_audio |= is_audio(*listed.stream, *start);
}

// 2.3a and 2.3b.
void StreamHealth::check_pcr(Listed& listed, const ts::Packet& packet) {
  const std::optional<ts::Ticks> pcr = packet.pcr();
  if (!pcr) return;
  const std::optional<ts::Ticks> last = std::exchange(listed.pcr, pcr);
  const Duration waited = clock_ - std::exchange(listed.pcr_at, clock_);
  const bool is_counted = std::exchange(listed.lacks_pcr, false);
  if (!last || packet.discontinuity()) return;
  const Duration step = ts::to_duration(ts::ticks_between(*last, *pcr));
  if (step < 0s || step > kLongestPcrStep) count(StreamError::kPcrDiscontinuity);
  // The wait alone would count the network's jitter against the muxer.
  if (step > kLongestPcrStep && waited > kLongestPcrStep && !is_counted) {
    count(StreamError::kPcrRepetition);
  }
}

// Any part of a picture counts, since a keyframe may take most of a second to come. Where the
// tables name no video, the PES header shows which PID is.
void StreamHealth::watch_pictures(Track& track, const Listed* listed, const ts::Packet& packet) {
  const std::optional<ts::PesStart> start = ts::pes_start(packet);
  const bool is_listed = listed != nullptr && listed->stream && listed->stream->video_codec();
  const bool is_video = is_listed || track.dts || (start && start->is_video());
  if (!is_video || !packet.has_payload()) return;
  has_had_pictures_ = true;
  picture_at_ = clock_;
  if (!start || !start->dts) return;
  const Duration step =
      ts::to_duration(ts::ticks_between(track.dts.value_or(*start->dts), *start->dts));
  picture_step_ = step > 0s && step <= kLongestPictureStep ? step : 0s;
  track.dts = start->dts;
}

// 1.3.a, 1.5.a, 1.6, 2.3a and 2.6.
void StreamHealth::check_absences() {
  expect_within(kLongestWithoutTable, pat_at_, StreamError::kPat);
  if (cat_due_ && clock_ > *cat_due_ && !std::exchange(is_cat_settled_, true)) {
    count(StreamError::kCat);
  }
  for (auto& [pid, listed] : listed_) {
    if (listed.is_pmt) expect_within(kLongestWithoutTable, listed.table_at, StreamError::kPmt);
    if (listed.is_steady()) expect_within(kLongestWithoutPid, listed.packet_at, StreamError::kPid);
    // Jitter cannot make a wait this long, so it counts even if no PCR ever ends it.
    if (listed.is_pcr && clock_ > listed.pcr_at + kLongestPcrStep + kLongestPause &&
        !std::exchange(listed.lacks_pcr, true)) {
      count(StreamError::kPcrRepetition);
    }
  }
}

void StreamHealth::expect_within(Duration limit, Duration& seen_at, StreamError error) {
  if (clock_ <= seen_at + limit) return;
  count(error);
  seen_at = clock_;
}

}  // namespace lockstep::io
