#pragma once

// Says whose fault each of a site's gaps was. Money hangs on the word, so a time is `ours` or
// `theirs` only where a record shows the fault, and otherwise `unknown`. An edge that lacks frames
// can only guess why, and a line that fails between two companies shows nothing, whichever end it
// failed at (journal/blame-by-record.md).

#include "core/account/account.h"

namespace lockstep {

enum class Blame : std::uint8_t { kOurs, kTheirs, kUnknown };
inline constexpr std::array<std::string_view, 3> kBlameNames{"ours", "theirs", "unknown"};

struct BlamedGap {
  Span span;
  /// Nothing for a time in which the record does not show whether frames were missed.
  std::optional<std::uint64_t> frames;
  std::string cause;
  Blame blame = Blame::kUnknown;
  std::string_view evidence;
};

/// All the time that the site was owed and neither played nor had on standby, in order. A gap is
/// split where the evidence changes.
std::vector<BlamedGap> blame_gaps(const SiteReport& site);

/// Whether `gaps` have all of that time.
bool lists_all(const Account& account, std::span<const BlamedGap> gaps);

}  // namespace lockstep
