#pragma once

// A name in a grant may stand for many: a site, every holder, or every feed. They cannot always be
// named one by one, so a grant that must be cut down says what it leaves out: "europe but paris and
// rome". What such an edge keeps of a grant to everyone says where it is from: "paris via *". No
// real name has a space.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace lockstep {

/// In place of a feed's name or a holder's: all of them.
inline constexpr std::string_view kEvery = "*";

/// Whether it is kEvery, with or without exceptions.
[[nodiscard]] inline bool is_wide(std::string_view name) { return name.starts_with(kEvery); }
/// Without its exceptions, as a command spells it.
[[nodiscard]] inline std::string_view plain_name(std::string_view name) {
  return name.substr(0, name.find(' '));
}

/// Of its plain name. Never zero.
std::uint32_t name_hash(std::string_view name);
/// Stands for a name of which only the hash is left, and has that hash.
std::string name_for_hash(std::uint32_t hash);

std::vector<std::string> left_out_of(std::string_view name);
std::string leaving_out(std::string_view name, std::vector<std::string> others);
bool leaves_out(std::string_view name, std::uint32_t hash);

std::string via_every(std::string_view name);
bool is_via_every(std::string_view name);

// These two know nothing of sites.

/// Whether `name` stands for the one with that hash, among others or alone.
bool takes_in(std::string_view name, std::uint32_t hash);
/// Whether `name` stands for all that `other` does.
bool stands_for(std::string_view name, std::string_view other);

}  // namespace lockstep
