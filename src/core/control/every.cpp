#include "core/control/every.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "core/base/random.h"

namespace lockstep {
namespace {

// These are stored in tables.
constexpr std::string_view kBut = " but ";
constexpr std::string_view kAnd = " and ";
constexpr std::string_view kViaEvery = " via *";
constexpr char kHashMark = '#';

}  // namespace

std::uint32_t name_hash(std::string_view name) {
  auto hash = static_cast<std::uint32_t>(stable_hash(plain_name(name)));
  if (name.starts_with(kHashMark)) std::from_chars(name.begin() + 1, name.end(), hash);
  return std::max(hash, 1U);
}

std::string name_for_hash(std::uint32_t hash) { return kHashMark + std::to_string(hash); }

std::vector<std::string> left_out_of(std::string_view name) {
  if (is_via_every(name)) name.remove_suffix(kViaEvery.size());
  std::vector<std::string> others;
  for (size_t at = plain_name(name).size() + kBut.size(); at < name.size();
       at += others.back().size() + kAnd.size()) {
    others.emplace_back(plain_name(name.substr(at)));
  }
  return others;
}

std::string leaving_out(std::string_view name, std::vector<std::string> others) {
  std::ranges::move(left_out_of(name), std::back_inserter(others));
  std::ranges::sort(others);
  return fmt::format("{}{}{}{}", plain_name(name), others.empty() ? "" : kBut,
                     fmt::join(others, kAnd), is_via_every(name) ? kViaEvery : "");
}

std::string via_every(std::string_view name) { return fmt::format("{}{}", name, kViaEvery); }

bool is_via_every(std::string_view name) { return name.ends_with(kViaEvery); }

bool leaves_out(std::string_view name, std::uint32_t hash) {
  return std::ranges::count(left_out_of(name), hash, name_hash) > 0;
}

bool takes_in(std::string_view name, std::uint32_t hash) {
  return is_wide(name) ? !leaves_out(name, hash) : name_hash(name) == hash;
}

bool stands_for(std::string_view name, std::string_view other) {
  if (!is_wide(name)) return name == other;
  return std::ranges::none_of(left_out_of(name), [other](const std::string& left_out) {
    return takes_in(other, name_hash(left_out));
  });
}

}  // namespace lockstep
