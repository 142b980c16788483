#include "app/record/recorded_match.h"

#include <fmt/format.h>

#include <fstream>

#include "app/record/as_run_line.h"
#include "app/record/as_run_seal.h"

namespace lockstep {

std::map<std::string, Rights::Match> recorded_matches(
    const std::vector<std::filesystem::path>& folders) {
  // A month has millions of lines, and only these few are parsed.
  const std::string mark = fmt::format(R"("kind":"{}")", kMatchEntry);
  std::multimap<UtcTime, NodeEntry> entries;
  for (const std::filesystem::path& folder : folders) {
    for (const std::filesystem::path& path : as_run_files_in(folder)) {
      std::ifstream file(path);
      for (std::string line; std::getline(file, line);) {
        auto named = line.find(mark) != std::string::npos ? parse_as_run_line(line) : std::nullopt;
        if (named && named->role == Role::kSource) entries.emplace(named->entry.issued, *named);
      }
    }
  }
  std::map<std::string, Rights::Match> matches;
  for (const auto& [issued, named] : entries) {
    Rights::Match& match = matches[named.entry.subject];
    if (!is_record_of(match, named))
      match = {.name = named.entry.subject, .period = {named.entry.from, named.entry.to}};
    if (std::ranges::count(match.feeds, named.feed) == 0) match.feeds.push_back(named.feed);
  }
  return matches;
}

bool is_record_of(const Rights::Match& match, const NodeEntry& named) {
  const Entry& entry = named.entry;
  return named.role == Role::kSource && entry.kind == kMatchEntry && entry.subject == match.name &&
         entry.from == match.period.from && entry.to == match.period.until;
}

}  // namespace lockstep
