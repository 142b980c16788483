#pragma once

// What the commands and the API do to the table of rights. No edit changes a right that it does not
// name. If it would, it lists those and stops, unless it is forced.

#include "core/control/rights_change.h"

namespace lockstep {

struct RightsOrder {
  /// A site's, a group's or a region's; or feeds and matches, with commas between.
  std::string name;
  std::vector<std::string> members;
  Period period;
  bool is_forced = false;
  bool removes = false;
  /// Whether a refusal may list the rest of the table.
  bool lists_others = true;
  /// Is given whole lines for the operator.
  std::function<void(const std::string&)> note = [](const std::string& /*lines*/) {};
  /// The set's, or this machine's for a file. Rights that had ended by then stand in nobody's way.
  UtcTime date{};
  /// A withdrawal takes only the grants that name the feed.
  bool keeps_matches = false;
};

std::vector<std::string> split_at_commas(const std::string& text);

/// It returns what it has done, in words, or throws std::runtime_error.
using RightsEditor = std::string (*)(const RightsOrder&, Rights&);

std::string grant_rights(const RightsOrder& given, Rights& rights);
std::string withdraw_rights(const RightsOrder& given, Rights& rights);
std::string define_group(const RightsOrder& given, Rights& rights);
std::string define_site(const RightsOrder& given, Rights& rights);
std::string trust_clocks(const RightsOrder& given, Rights& rights);

/// For before any edit. In a table of 0.5.0, a withdrawal from a hub may be what stops its takers.
void mind_unserved_takers(const RightsOrder& given, const Rights& rights);

/// A line, if a grant of everything to everyone makes all others idle.
std::string warning_of_open_rights(const Rights& rights);

}  // namespace lockstep
