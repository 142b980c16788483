#pragma once

// What a viewer asks for: [/TOKEN][/feeds/NAME or /programmes/NAME][/~monitor][/~sound-NAME]/FILE.
// All of it is in the path, because a path carries over to the playlist's relative names, and a
// query does not.

#include <string_view>

#include "os/http/message.h"

namespace lockstep {

/// Declares languages and captions. Its playlists have no parts: many muxers leave some parts
/// without sound, which hls.js takes for a gap if sound is all that they hold
/// (journal/hls-tracks.md).
inline constexpr std::string_view kMainPlaylist = "main.m3u8";
inline constexpr std::string_view kPlaylistOfSegments = "segments.m3u8";
inline constexpr std::string_view kSoundFolder = "~sound-";

/// Views the request that it was read from.
struct ViewerTarget {
  std::string_view token;
  /// The token is in a header, where a cache does not look unless it is told to.
  bool token_is_in_header = false;
  /// Empty for the default feed.
  std::string_view feed;
  /// In place of a feed.
  std::string_view programme;
  /// An operator's picture monitor, which is not counted as a viewer.
  bool is_monitor = false;
  /// The name of a track, for a playlist and segments that have only that.
  std::string_view sound;
  std::string_view file;

  static ViewerTarget of(const HttpRequest& request);
};

}  // namespace lockstep
