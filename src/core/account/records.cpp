#include "core/account/records.h"

namespace lockstep {
namespace {

Spell spell_of(const Entry& entry) {
  return {entry.span(),    entry.dating,         entry.describes_feed() && entry.untold > 0s,
          entry.format,    run_of(entry).frames, entry.decided,
          entry.unevenness};
}

/// The nearest rates that encoders use, 24 and 25 a second, are 4% apart. A short piece shows none.
bool has_new_pace(const Spell& spell, const Spell& piece) {
  return std::min(spell.span.length(), piece.span.length()) > kEntryPeriod / 2 &&
         std::chrono::abs(piece.frame_time() - spell.frame_time()) > spell.frame_time() / 32;
}

/// The pieces of one spell become one again.
void add_piece(Spells& spells, const Spell& piece) {
  if (spells.empty() || spells.back().dating.timeline != piece.dating.timeline ||
      spells.back().dating.offset != piece.dating.offset ||
      spells.back().span.to != piece.span.from || has_new_pace(spells.back(), piece)) {
    return spells.push_back(piece);
  }
  spells.back().span.to = piece.span.to;
  spells.back().frames += piece.frames;
  spells.back().goes_on = piece.goes_on;
  spells.back().unevenness = std::max(spells.back().unevenness, piece.unevenness);
}

/// For entries that overlap, or leave slivers.
void add_roughly(Spells& spells, const Entry& entry) {
  if (!spells.empty() && spells.back().dating.timeline == entry.dating.timeline) {
    Span& last = spells.back().span;
    const Span span = entry.span().moved(entry.dating.step_to(spells.back().dating));
    if (span.from <= last.to + kSliver && span.to + kSliver >= last.from) {
      last = {std::min(last.from, span.from), std::max(last.to, span.to)};
      return;
    }
  }
  spells.push_back(spell_of(entry));
}

void add_stall(std::vector<Stall>& stalls, const Entry& entry) {
  const bool has_guess = entry.format < kRecordFormat;
  Stall stall{run_of(entry), entry.frame_time, entry.unevenness,
              has_guess ? entry.frames == 0 : entry.is_pause, entry.kind == kWaitingEntry};
  if (!has_guess) stall.run.frames = 0;
  stall.run.is_estimate = true;
  if (!has_guess && !stalls.empty()) {
    Stall& last = stalls.back();
    if (last.run.span.to == entry.from && last.run.cause == entry.subject &&
        last.run.dating.offset == entry.dating.offset && last.is_pause == stall.is_pause &&
        last.is_before_first_frame == stall.is_before_first_frame) {
      last.run.span.to = stall.run.span.to;
      return;
    }
  }
  stalls.push_back(std::move(stall));
}

}  // namespace

void FeedRecord::add_from_source(const Entry& entry) {
  if (entry.says_who_is_owed()) {
    terms[entry.subject].push_back(entry);
    if (!entry.is_repeated)
      add_piece(led, {{entry.to, entry.to}, entry.dating, false, entry.format});
  }
  const Spell spell = spell_of(entry);
  if (entry.kind == kOnAirEntry) add_piece(on_air, spell);
  if (entry.kind == kOnAirEntry && entry.may_be_apart) add_piece(apart, spell);
  if (entry.kind == kOnAirEntry) add_piece(entry.subject == kSlate ? slate : without_slate, spell);
  if (entry.kind == kNoInputEntry) add_piece(no_input, spell);
  if (entry.kind == kOffAirEntry) add_piece(off_air, spell);
  if (entry.kind == kOffAirEntry && entry.is_from_log) off_air_by_log.push_back(spell);
  if (entry.kind == kRestedEntry) add_piece(rested, spell);
  if (entry.kind == kUnledEntry) (entry.subject == kWasFrozen ? frozen : unled).push_back(spell);
  if (entry.kind == kDueEntry) due.push_back(spell);
  if (entry.kind == kDueEntry && entry.subject == kAfterAll) due_after_all.push_back(spell);
  if (entry.kind == kUndecidedEntry) undecided.push_back(spell);
  if (entry.kind == kMatchEntry && entry.issued >= matches[entry.subject].issued)
    matches[entry.subject] = entry;
}

void FeedRecord::add_from_edge(const Entry& entry, bool is_trusted) {
  if (entry.kind == kPlayedEntry) add_roughly(played_by_any, entry);
  if (!is_trusted || !entry.output.empty()) return;
  if (entry.kind == kPlayedEntry && entry.subject != kWrittenLate) played.add(entry, kForever);
  if (entry.kind == kFeedOpenedEntry && entry.subject == kWithProcess)
    restarts.push_back(spell_of(entry));
  if (entry.kind == kStalledEntry && entry.subject == to_string(Cause::kNoInput))
    add_piece(heard_no_input, spell_of(entry));
}

Spell FeedRecord::published_before(UtcTime date) const {
  const auto best = std::ranges::max_element(on_air, {}, [&](const Spell& spell) {
    const Duration sample = spell.frames > 0 ? std::min(spell.span.length(), kEntryPeriod / 2) : 0s;
    return std::pair(sample, spell.span.from < date ? spell.span.from : UtcTime{});
  });
  return best != on_air.end() ? *best : Spell{};
}

std::uint64_t FeedRecord::frames_in(const Span& dates) const {
  const Duration frame = published_before(dates.to).frame_time();
  return frame >= 1ms ? (dates.length() + (frame / 2)) / frame : 0;
}

void HostRecord::add(const NodeEntry& named, Duration longest_run) {
  const Entry& entry = named.entry;
  if (entry.tells_of_outputs()) output_changes.push_back(entry);
  if (entry.kind == kUnneededEntry) add_piece(unneeded, spell_of(entry));
  if (entry.kind == kMaybeUnneededEntry) add_piece(maybe_unneeded, spell_of(entry));
  if (entry.kind == kHoleEntry) holes.push_back({{entry.from, entry.from + 1ms}, entry.dating});
  if (!entry.tells_of_play()) return;
  if (entry.output.empty()) {
    add_roughly(sites[named.site], entry);
    add_roughly(entry.message == kByName ? by_name : not_by_name, entry);
  }
  // As those of another boot, late frames are laid over the gaps that they are part of.
  const std::uint32_t id = entry.subject == kWrittenLate ? ~named.boot : named.boot;
  BootRecord& boot = (entry.output.empty() ? boots : outputs[entry.output])[id];
  boot.format = entry.format;
  if (!entry.counts_frames()) return add_stall(boot.stalls, entry);
  boot.frames.add(entry, longest_run);
  std::optional<Spell>& untold = boot.untold;
  if (entry.kind == kPlayedEntry && id == named.boot &&
      (!untold ||
       entry.span().moved(entry.dating.step_to(untold->dating)).to > untold->span.from)) {
    untold = Spell{{entry.to, entry.span().moved(entry.untold).to}, entry.dating};
  }
}

}  // namespace lockstep
