#pragma once

#include <cstddef>

namespace lockstep {

/// Asks for all of an object at once. A relay's children are long out of the processor's cache when
/// their turn comes, and it would otherwise wait for memory once for each line that it touches.
template <class T>
void prefetch(const T& object) {
  constexpr size_t kLineBytes = 64;
  const char* const bytes = reinterpret_cast<const char*>(&object);
  for (size_t at = 0; at < sizeof(T); at += kLineBytes) __builtin_prefetch(bytes + at);
  __builtin_prefetch(bytes + sizeof(T) - 1);
}

}  // namespace lockstep
