#pragma once

#include <cstddef>
#include <type_traits>

namespace lockstep {

/// Asks for all of that memory at once. A relay's children, and the buffers of a latency ago, are
/// long out of the processor's cache when their turn comes. It would otherwise wait for memory once
/// for each line that it touches.
inline void prefetch(const void* start, size_t size) {
  constexpr size_t kLineBytes = 64;
  const char* const bytes = static_cast<const char*>(start);
  for (size_t at = 0; at < size; at += kLineBytes) __builtin_prefetch(bytes + at);
  if (size > 0) __builtin_prefetch(bytes + size - 1);
}

/// Not for a pointer, or it would be chosen for Boost's own calls of that name.
template <class T>
  requires std::is_class_v<T>
void prefetch(const T& object) {
  prefetch(&object, sizeof object);
}

}  // namespace lockstep
