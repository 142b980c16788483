#include "app/api/seen_plans.h"

#include <fmt/format.h>

#include <bit>
#include <mutex>
#include <nlohmann/json.hpp>
#include <ranges>

#include "app/api/own_command.h"
#include "app/keys/files.h"
#include "core/crypto/primitives.h"

namespace lockstep {
namespace {

/// No token can bear these names.
constexpr const char* kHasChanged = "has changed";
constexpr const char* kLastApplied = "last applied";
/// The first is kept, and the latest.
constexpr size_t kMostCopies = 4;

std::string fingerprint_of(std::string_view plan) {
  return fmt::format("{:02x}", fmt::join(digest_of(bytes_of(plan)), ""));
}

nlohmann::json load(const std::filesystem::path& file) {
  if (!exists(file)) return nlohmann::json::object();
  nlohmann::json seen = nlohmann::json::parse(text_in(file), nullptr, false);
  if (!seen.is_object()) throw std::runtime_error(file.string() + " is damaged; move it away");
  return seen;
}

/// In sorted order: an even hash for each line, and an odd one for each word of it.
using Lines = std::vector<std::uint32_t>;

std::uint32_t hash_of(std::string text) {
  std::erase_if(text,
                [](unsigned char letter) { return std::isspace(letter) != 0 || letter == ','; });
  return std::bit_cast<std::array<std::uint32_t, 8>>(digest_of(bytes_of(text)))[0];
}

Lines lines_of(std::string_view plan) {
  Lines lines;
  for (const auto line : std::views::split(plan, '\n')) {
    if (!line.empty()) lines.push_back(hash_of({line.begin(), line.end()}) & ~1U);
    for (const auto word : std::views::split(line, ' ')) {
      if (word.size() > 1) lines.push_back(hash_of({word.begin(), word.end()}) | 1U);
    }
  }
  std::ranges::sort(lines);
  return lines;
}

/// By lines, and then by words, since two people may edit the one line of a host.
std::pair<size_t, size_t> distance_between(const Lines& one, const Lines& other) {
  Lines differing;
  std::ranges::set_symmetric_difference(one, other, std::back_inserter(differing));
  return {std::ranges::count_if(differing, [](std::uint32_t hash) { return hash % 2 == 0; }),
          differing.size()};
}

/// The name of the Lines of the token's last copies, from the last that it applied on.
std::string copies_of(const std::string& token) { return "copies of " + token; }

bool has_changed(const nlohmann::json& seen, const std::string& fingerprint) {
  return seen.contains(kHasChanged) || seen.contains(kLastApplied) ||
         std::ranges::any_of(seen, [&](const nlohmann::json& noted) {
           return noted.is_string() && noted != fingerprint;
         });
}

void note(const std::filesystem::path& file, const std::string& token, std::string_view plan,
          bool is_applied) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  const nlohmann::json before = load(file);
  nlohmann::json seen = before;
  if (has_changed(before, fingerprint_of(plan))) seen[kHasChanged] = true;
  seen[token] = fingerprint_of(plan);
  if (is_applied) seen[kLastApplied] = fingerprint_of(plan);
  nlohmann::json& copies = seen[copies_of(token)];
  if (is_applied) copies.clear();
  if (const nlohmann::json lines = lines_of(plan); copies.empty() || copies.back() != lines)
    copies.push_back(lines);
  if (copies.size() > kMostCopies) copies.erase(1);
  if (seen != before) write_whole(file, seen.dump() + '\n', IfExists::kReplace);
}

}  // namespace

void SeenPlans::note_fetched(const std::string& token, std::string_view plan) const {
  note(file_, token, plan, false);
}

void SeenPlans::note_applied(const std::string& token, std::string_view plan) const {
  note(file_, token, plan, true);
}

bool SeenPlans::is_edit_of_older(const std::string& token, std::string_view sent,
                                 std::string_view plan) const {
  const Lines lines = lines_of(sent);
  const auto edited = distance_between(lines, lines_of(plan));
  auto least = edited;
  for (const Lines& copy : load(file_).value(copies_of(token), std::vector<Lines>{}))
    least = std::min(least, distance_between(lines, copy));
  // Whoever sets another's mistake back arrives at the older copy itself.
  return least < edited && least.first > 0;
}

bool SeenPlans::knows(const std::string& token, std::string_view plan) const {
  const nlohmann::json seen = load(file_);
  const std::string fingerprint = fingerprint_of(plan);
  return seen.contains(token) ? seen.at(token) == fingerprint : !has_changed(seen, fingerprint);
}

}  // namespace lockstep
