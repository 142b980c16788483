#pragma once

// One site's reports, with a word on whose fault each gap was and a total. Its figures are those of
// `lockstep report`, and it names no other site.

#include "app/record/as_run_text.h"
#include "app/record/json.h"
#include "app/statement/blame.h"

namespace lockstep {

struct StatementHeading {
  std::string site;
  /// The name of the set of nodes, and of the one that signs.
  std::string set;
  std::string signer;
  std::string public_key;
  UtcTime made{};
};

/// `reports` have rows for that site alone. Throws std::runtime_error unless each moment that
/// it was owed is played, on standby or in a listed gap.
Json statement_json(const StatementHeading& heading, const std::vector<Report>& reports);

/// The same for people, as a page that needs no other file.
std::string statement_page(const Json& statement);

}  // namespace lockstep
