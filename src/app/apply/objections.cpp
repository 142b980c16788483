#include "app/apply/objections.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "app/keys/files.h"

namespace lockstep {

void Objections::add(const std::string& reason, const std::string& lines) {
  if (lines.empty()) return;
  reasons_.push_back(fmt::format("{}:\n{}", reason, lines));
  add_unworded(lines);
}

void Objections::add_about(const std::string& subject, const std::string& reason) {
  reasons_.push_back(reason + "\n");
  items_.insert(subject);
}

void Objections::add_unworded(const std::string& lines) {
  std::istringstream all(lines);
  for (std::string line; std::getline(all, line);) items_.insert(line);
}

std::string Objections::text() const { return fmt::to_string(fmt::join(reasons_, "and since ")); }

bool Objections::goes_beyond(const Objections& named) const {
  return !std::ranges::includes(named.items_, items_);
}

void Objections::save(const std::filesystem::path& file) const {
  write_whole(file, fmt::format("{}\n", fmt::join(items_, "\n")), IfExists::kReplace);
}

Objections Objections::load(const std::filesystem::path& file) {
  Objections named;
  named.add_unworded(text_or_nothing(file));
  return named;
}

}  // namespace lockstep
