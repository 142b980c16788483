#include "core/selection/selector.h"

#include <bitstream/mpeg/psi/psi.h>
#include <fmt/format.h>

#include <algorithm>

#include "core/base/codec.h"
#include "core/marks/marks.h"

namespace lockstep {
namespace {

/// DVB's tables of the network, the services and their events. They describe every program.
constexpr ts::Pid kFirstServicePid = 0x10;
constexpr ts::Pid kServiceNamesPid = 0x11;
constexpr ts::Pid kDatePid = 0x14;
/// As many as one section can list. A PAT of many sections must not make us keep thousands.
constexpr size_t kMostPrograms = 253;
/// A longer table may not fit in one packet beside a PCR.
constexpr size_t kLongestShortTable = 175;

/// All of it but its packets.
Frame heading_of(const Frame& frame) {
  return {.epoch = frame.epoch,
          .number = frame.number,
          .first_datagram = frame.first_datagram,
          .first_packet = frame.first_packet,
          .stamp = frame.stamp,
          .capture = frame.capture,
          .latency = frame.latency,
          .capture_utc = frame.capture_utc,
          .traits = frame.traits,
          .run = frame.run,
          .previous = frame.previous,
          .marks = frame.marks,
          .digest = frame.digest,
          .is_spare = frame.is_spare,
          .timeline = frame.timeline,
          .bound_by = frame.bound_by};
}

bool has_pid(ByteView packets, ts::Pid pid) {
  bool has = false;
  ts::for_each_packet(packets, [&](const ts::Packet& packet) { has |= packet.pid() == pid; });
  return has;
}

}  // namespace

Event selection_event(const std::string& output, const std::string& trouble) {
  if (trouble.empty()) {
    return {Severity::kInfo,
            "selection_found",
            output + ": the feed has all that is selected",
            {{"output", output}}};
  }
  return {Severity::kWarning, "selection_absent", output + ": " + trouble, {{"output", output}}};
}

FramePtr Selector::select(const Frame& frame, const TrackSelection& selection, Rest rest) {
  if (treatments_.empty() || selection != selection_) {
    if (!treatments_.empty()) std::ranges::for_each(table_pids_, &TablePid::drop_rest);
    selection_ = selection;
    plan();
  }
  if (!follows_last(frame)) forget(frame.capture);
  last_ = {frame.epoch, frame.number, short_digest(frame.digest)};
  if (waits_until_) read_opening(frame);
  if (waits_until_ && frame.capture >= *waits_until_) {
    waits_until_.reset();
    plan();
  }

  const bool had_program = has_program_;
  auto selected = std::make_shared<Frame>(heading_of(frame));
  Bytes& out = selected->bytes;
  out.reserve(frame.bytes.size());
  std::ranges::for_each(table_pids_, &TablePid::begin_frame);
  bool is_sure = true;
  ts::for_each_packet(frame.bytes, [&](const ts::Packet& packet) {
    is_sure &= pass(packet, frame.capture, rest, out);
  });
  for (const Pmt& pmt : pmts_) {
    if (is_chosen(pmt) && pmt.section.size() > kLongestShortTable)
      is_sure &= !carrier_of(pmt.pid).may_owe_rest();
  }
  if (!is_sure || waits_until_ || !(had_program || has_program_)) return nullptr;
  if (out.empty()) append_null(out);
  selected->opening = opening_for(frame.opening);
  return selected;
}

bool Selector::follows_last(const Frame& frame) const {
  if (!last_) return false;
  // A channel's feeds may number their frames alike, and two sources may not.
  if (frame.previous != 0) return frame.follows(last_->digest);
  return frame.epoch == last_->epoch && frame.number == last_->number + 1;
}

void Selector::forget(FeedTime now) {
  pat_.clear();
  pmts_.clear();
  table_pids_.clear();
  waits_until_ = now + kLongestWaitForPmts;
  plan();
}

void Selector::read_opening(const Frame& frame) {
  if (frame.opening.empty() || marks_of(frame).value_or(Marks{}).opening_may_differ) return;
  ts::for_each_packet(frame.opening, [&](const ts::Packet& packet) {
    if (!treatments_[packet.pid()].has_tables || !packet.has_payload()) return;
    // The table may have changed within this frame, and then the packets before it had another.
    if (packet.discontinuity() && has_pid(frame.bytes, packet.pid())) return;
    read_tables(carrier_of(packet.pid()), packet);
  });
  std::ranges::for_each(table_pids_, &TablePid::break_off);
}

bool Selector::pass(const ts::Packet& packet, FeedTime now, Rest rest, Bytes& out) {
  const ts::Pid pid = packet.pid();
  const auto [fate, has_tables] = treatments_[pid];
  bool is_sure = !waits_until_ || has_tables || pid == ts::kNullPid || pid == kServiceNamesPid;
  if (has_tables && packet.has_payload()) {
    if (fate == Fate::kRewritten && carrier_of(pid).lacks_start_of(packet)) {
      // The section that was missed may be a new one.
      if (!waits_until_) forget(now);
      return false;
    }
    const Bytes sections = read_tables(carrier_of(pid), packet);
    if (fate == Fate::kRewritten) {
      carrier_of(pid).replace(packet, sections, out);
      return true;
    }
  }
  if (fate >= Fate::kKept) {
    Writer(out).raw(packet.bytes());
  } else if (fate == Fate::kClockOnly && packet.pcr()) {
    append_clock_of(packet, out);
  } else if (rest == Rest::kMadeNull) {
    append_null(out);
  }
  return is_sure;
}

Bytes Selector::read_tables(TablePid& carrier, const ts::Packet& packet) {
  Bytes rewritten;
  for (const Bytes& section : carrier.read(packet)) {
    if (packet.pid() != ts::kPatPid) {
      Writer(rewritten).raw(take_pmt(packet.pid(), section));
    } else if (Bytes pat = take_pat(section); !pat.empty()) {
      rewritten = std::move(pat);
    }
  }
  return rewritten;
}

Bytes Selector::take_pat(const Bytes& section) {
  if (section.size() < PSI_HEADER_SIZE_SYNTAX1 + PSI_CRC_SIZE || section[0] != 0 ||
      !psi_get_current(section.data()) ||
      psi_get_section(section.data()) > psi_get_lastsection(section.data()))
    return {};
  const size_t sections = size_t{1} + psi_get_lastsection(section.data());
  const size_t index = psi_get_section(section.data());
  if (pat_.size() != sections || pat_[index] != section) {
    pat_.resize(sections);
    pat_[index] = section;
    const std::vector<Pmt> known = std::exchange(pmts_, {});
    for (const Bytes& part : pat_) {
      for (const auto [number, pid] : ts::programs_in(part)) {
        if (number == 0 || pid == ts::kPatPid || pid == ts::kNullPid ||
            pmts_.size() == kMostPrograms || std::ranges::count(pmts_, number, &Pmt::program) > 0)
          continue;
        const auto same = std::ranges::find(known, number, &Pmt::program);
        pmts_.push_back(same != known.end() && same->pid == pid ? *same : Pmt{number, pid});
      }
    }
    plan();
  }
  const auto chosen = std::ranges::find(pmts_, selection_.program, &Pmt::program);
  if (chosen == pmts_.end()) return chosen_pat(section, std::nullopt);
  return chosen_pat(section, ts::ListedProgram{chosen->program, chosen->pid});
}

Bytes Selector::take_pmt(ts::Pid pid, const Bytes& section) {
  std::optional<ChosenProgram> chosen = ChosenProgram::of(section, selection_);
  if (!chosen) return {};
  const auto pmt = std::ranges::find(pmts_, psi_get_tableidext(section.data()), &Pmt::program);
  if (pmt == pmts_.end() || pmt->pid != pid) return {};
  if (std::exchange(pmt->section, section) != section) plan();
  return is_chosen(*pmt) ? std::move(chosen->pmt) : Bytes{};
}

bool Selector::is_chosen(const Pmt& pmt) const {
  return selection_.program == 0 || selection_.program == pmt.program;
}

bool Selector::knows_chosen_tables() const {
  const bool is_listed = std::ranges::count(pmts_, selection_.program, &Pmt::program) > 0;
  const bool has_whole_pat = !pat_.empty() && std::ranges::none_of(pat_, &Bytes::empty);
  return (is_listed || has_whole_pat) && std::ranges::none_of(pmts_, [this](const Pmt& pmt) {
           return is_chosen(pmt) && pmt.section.empty();
         });
}

void Selector::plan() {
  treatments_.assign(size_t{ts::kNullPid} + 1, {});
  const auto raise = [this](ts::Pid pid, Fate fate) {
    treatments_[pid].fate = std::max(treatments_[pid].fate, fate);
  };
  for (ts::Pid pid = kFirstServicePid; pid <= kDatePid; ++pid) {
    if (selection_.program == 0 || pid == kDatePid) raise(pid, Fate::kKept);
  }
  std::vector<ChosenProgram> programs;
  std::vector<std::string> languages;
  for (const Pmt& pmt : pmts_) {
    auto chosen = is_chosen(pmt) ? ChosenProgram::of(pmt.section, selection_) : std::nullopt;
    if (!chosen) continue;
    for (const ts::Pid pid : chosen->kept) raise(pid, Fate::kKept);
    languages.insert(languages.end(), chosen->languages.begin(), chosen->languages.end());
    programs.push_back(*std::move(chosen));
  }
  // A PID that is listed twice passes only if it is chosen both times.
  for (const ChosenProgram& program : programs) {
    for (const ts::Pid pid : program.left_out) treatments_[pid] = {};
  }
  for (const Pmt& pmt : pmts_) treatments_[pmt.pid] = {.has_tables = true};
  for (const ChosenProgram& program : programs) raise(program.pcr_pid, Fate::kClockOnly);
  for (const Pmt& pmt : pmts_) {
    if (is_chosen(pmt)) raise(pmt.pid, Fate::kRewritten);
  }
  treatments_[ts::kPatPid] = {selection_.program == 0 ? Fate::kKept : Fate::kRewritten, true};
  treatments_[ts::kNullPid] = {};
  std::erase_if(table_pids_,
                [this](const TablePid& one) { return !treatments_[one.pid()].has_tables; });

  has_program_ = !programs.empty();
  if (knows_chosen_tables()) waits_until_.reset();
  if (!waits_until_ && last_) note_trouble(languages);
}

void Selector::note_trouble(const std::vector<std::string>& languages) {
  std::vector<std::string> absent = selection_.audio;
  std::erase_if(absent, [&](const auto& one) { return std::ranges::count(languages, one) > 0; });
  const std::string program =
      selection_.program == 0 ? "program" : fmt::format("program {}", selection_.program);
  if (!has_program_) {
    trouble_ = fmt::format("the feed has no {}, so nothing is sent", program);
  } else if (!absent.empty()) {
    trouble_ = fmt::format("{} has no sound in {}", selection_.program == 0 ? "the feed" : program,
                           fmt::join(absent, ", "));
  } else {
    trouble_.clear();
  }
}

Bytes Selector::opening_for(ByteView opening) {
  if (opening.size() < ts::kPacketBytes) return {};
  const bool is_discontinuity = ts::Packet(opening).discontinuity();
  Bytes tables;
  Bytes headers;
  std::optional<ts::Pid> main_pid;
  ts::for_each_packet(opening, [&](const ts::Packet& packet) {
    const auto [fate, has_tables] = treatments_[packet.pid()];
    if (fate == Fate::kKept) Writer(has_tables ? tables : headers).raw(packet.bytes());
    if (has_tables) main_pid = packet.pid();
  });
  const auto pmt = std::ranges::find_if(pmts_, [&](const Pmt& one) {
    return selection_.program == 0 ? one.pid == main_pid : is_chosen(one);
  });
  const auto chosen =
      pmt != pmts_.end() ? ChosenProgram::of(pmt->section, selection_) : std::nullopt;
  if (!chosen) return {};
  if (selection_.program != 0) {
    const Bytes pat = chosen_pat(*std::ranges::find_if_not(pat_, &Bytes::empty),
                                 ts::ListedProgram{pmt->program, pmt->pid});
    carrier_of(ts::kPatPid).append_repeat(tables, pat, is_discontinuity);
  }
  carrier_of(pmt->pid).append_repeat(tables, chosen->pmt, is_discontinuity);
  Writer(tables).raw(headers);
  return tables;
}

TablePid& Selector::carrier_of(ts::Pid pid) {
  const auto known = std::ranges::find(table_pids_, pid, &TablePid::pid);
  return known != table_pids_.end() ? *known : table_pids_.emplace_back(pid);
}

}  // namespace lockstep
