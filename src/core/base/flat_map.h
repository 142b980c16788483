#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

namespace lockstep {

/// For what a relay looks up for each message. With thousands of children none of it stays in the
/// processor's cache, and std::unordered_map would wait for memory three times where this waits
/// once. An insertion moves the values.
template <class Key, class Value>
using FlatMap = boost::unordered_flat_map<Key, Value, std::hash<Key>>;

}  // namespace lockstep
