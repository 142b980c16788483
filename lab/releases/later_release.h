#pragma once

// Stands in for a later release: it appends a field to every message and structure that it sends,
// signed ones included. The linker puts it under the product's own code, which knows nothing of it.

#include <cstdint>

namespace lockstep::lab {

/// Chooses the release that the calling thread speaks. It is the later one until this is called.
void speak_later_release(bool is_later);

/// How many fields the calling thread has appended.
std::uint64_t fields_added();

}  // namespace lockstep::lab
