// Finds the records that a command names, and makes the reports that it asks for.
#pragma once

#include <stdexcept>

#include "app/record/as_run_text.h"

namespace lockstep {

/// As on the command line.
struct ReportRequest {
  std::vector<std::string> paths;
  std::string from;
  std::string to;
  std::vector<std::string> sites;
  std::string for_site;
  std::vector<std::string> feeds;
  std::string match;
  std::vector<std::string> keys;
  bool all_matches = false;
};

/// The record has no such match, site or feed.
struct NothingOnRecord : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// One, unless all matches are asked for. Prints the remarks to standard error. Throws
/// std::runtime_error, but not for a record that has been edited.
std::vector<Report> make_reports(const ReportRequest& options);

}  // namespace lockstep
