#include "app/api/seen_plans.h"

#include <fmt/format.h>

#include <mutex>
#include <nlohmann/json.hpp>

#include "app/api/own_command.h"
#include "app/keys/files.h"
#include "core/crypto/primitives.h"

namespace lockstep {
namespace {

/// No token can bear this name.
constexpr const char* kLastApplied = "last applied";

std::string fingerprint_of(std::string_view plan) {
  return fmt::format("{:02x}", fmt::join(digest_of(bytes_of(plan)), ""));
}

nlohmann::json load(const std::filesystem::path& file) {
  if (!exists(file)) return nlohmann::json::object();
  nlohmann::json seen = nlohmann::json::parse(text_in(file), nullptr, false);
  if (!seen.is_object()) throw std::runtime_error(file.string() + " is damaged; move it away");
  return seen;
}

void note(const std::filesystem::path& file, std::initializer_list<std::string> names,
          std::string_view plan) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  const nlohmann::json before = load(file);
  nlohmann::json seen = before;
  for (const std::string& name : names) seen[name] = fingerprint_of(plan);
  if (seen != before) write_whole(file, seen.dump(2) + '\n', IfExists::kReplace);
}

}  // namespace

void SeenPlans::note_fetched(const std::string& token, std::string_view plan) const {
  note(file_, {token}, plan);
}

void SeenPlans::note_applied(const std::string& token, std::string_view plan) const {
  note(file_, {token, kLastApplied}, plan);
}

bool SeenPlans::knows(const std::string& token, std::string_view plan) const {
  const nlohmann::json seen = load(file_);
  const std::string fingerprint = fingerprint_of(plan);
  return seen.contains(token) ? seen.at(token) == fingerprint
                              : seen.value(kLastApplied, "") != fingerprint;
}

}  // namespace lockstep
