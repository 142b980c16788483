#include "core/host/memory_format.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

/// Written by a source at f0c82e3, in a run of the lab.
constexpr std::string_view kFirstForm =
    "060000000000000000000000ffff7f4c0009538c00000000000000000000ffff7f4c0007538c0000000000000000"
    "0000ffff7f4c000d538c00000000000000000000ffff7f4c000b538c00000000000000000000ffff7f4c000f538c"
    "00000000000000000000ffff7f4c0005538c010004006d61696e65c01d76000000001b08d6c3a1d9fa5100000000"
    "00000000870404006d61696e0600736f75726365002ac5b2db1c0d4e7e43086fc38cbae9e473760093d5fc752157"
    "a1e5bc0b3508dea694405b63cd93d6975cd958c4d34569c138ede3a049483f06d063da272e3d10ebdb6444500e88"
    "18ebdbaa9ff621681955368c1d3c17410ce31e29d1a6c8215d652a0108fe8b39eb3e0d559f72b2ef3d3478fd0cf4"
    "12a063371a9b10887ceb4faa746c530776d53b072e88d05d90e50391d7ea526bbb83ee559b4d1d92dda566c6176c"
    "1460c1bfd62d5ae4236a82ded2580d32eb51a915b3f7f37023288715ec5512faabcc044071d0d923fe8020b60a65"
    "c01d7600000000010efad5e6030000761f72493a14f818000000000000000048f4ffff0000000002000000000000"
    "0063f4ffff000000001400000000000000b0041100008096184bbff00047173e8cd4e6030000000000002d00dd3c"
    "1e00000000006ddd41fc0100000000000000000050460000000000000000005a0000000001a77aa61b7d2501f68b"
    "2d6f3101000085671786e9d7e0faaa4233b5d1953f583d68a32fd640f9e08c1ef3b05bd9caefaf4158bb4787c7de"
    "e0c8494e1853dc1447b42e55a1783825530a779f1a852405";

Bytes from_hex(std::string_view hex) {
  Bytes bytes;
  for (size_t at = 0; at < hex.size(); at += 2) {
    bytes.push_back(
        static_cast<std::uint8_t>(std::stoi(std::string(hex.substr(at, 2)), nullptr, 16)));
  }
  return bytes;
}

void expect_that_run(const Remembered& remembered) {
  ASSERT_EQ(remembered.servers.size(), 6);
  EXPECT_EQ(remembered.servers.back().to_string(), "127.76.0.5:35923");
  ASSERT_EQ(remembered.feeds.size(), 1);
  EXPECT_EQ(remembered.feeds[0].name, "main");
  const SignedEpoch& signed_epoch = remembered.feeds[0].signed_epoch;
  EXPECT_EQ(signed_epoch.epoch(), 0x761dc065);
  EXPECT_EQ(signed_epoch.timeline(), TimelineId{0x51fad9a1c3d6081b});
  EXPECT_EQ(signed_epoch.epoch_start.body.source.name, "source");
  const Beacon& beacon = signed_epoch.beacon.body;
  EXPECT_EQ(beacon.epoch, signed_epoch.epoch());
  EXPECT_EQ(beacon.time, FeedTime{0x3e6d5fa0e01 * 1ns});
  EXPECT_EQ(beacon.next_frame, 2);
  EXPECT_EQ(beacon.latency, 1200ms);
  EXPECT_EQ(beacon.stamp_at_zero, 1311830281206);
}

TEST(MemoryFormat, WhatAnEarlierReleaseStoredOpensAndIsStoredAgain) {
  const Remembered remembered = from_stored(from_hex(kFirstForm));
  expect_that_run(remembered);
  expect_that_run(from_stored(to_stored(remembered)));
}

TEST(MemoryFormat, TheFormDoesNotChange) {
  EXPECT_EQ(stable_hash(text_of(to_stored(from_stored(from_hex(kFirstForm))))),
            17601334987352674741U);
}

TEST(MemoryFormat, BookmarksFollowWhatAnEarlierReleaseReads) {
  Remembered remembered = from_stored(from_hex(kFirstForm));
  const Bytes plain = to_stored(remembered);
  remembered.bookmarks["main"] = {7, 400, FeedTime{5s}};
  const Bytes stored = to_stored(remembered);
  EXPECT_TRUE(text_of(stored).starts_with(text_of(plain)));
  EXPECT_EQ(from_stored(stored).bookmarks, remembered.bookmarks);
  remembered.bookmarks["other"] = {7, 400, FeedTime{5s}, {}, {{6, 90'000}}};
  EXPECT_EQ(from_stored(to_stored(remembered)).bookmarks, remembered.bookmarks);
}

TEST(MemoryFormat, AFileThatBreaksOffKeepsItsServers) {
  Bytes stored = to_stored(from_stored(from_hex(kFirstForm)));
  stored.pop_back();
  EXPECT_EQ(from_stored(stored).servers.size(), 6);
  EXPECT_TRUE(from_stored(stored).feeds.empty());
}

}  // namespace
}  // namespace lockstep
