#include "wire/codec.h"

#include <gmock/gmock.h>

#include <random>

namespace tenure::wire {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

std::string frame(const std::string& body) {
  return std::string{static_cast<char>(body.size()), 0, 0, 0} + body;
}

Result<std::optional<Request>> decode(const std::string& bytes) {
  Decoder<Request> decoder;
  decoder.feed(bytes);
  return decoder.next();
}

TEST(Codec, HelloKeepsItsBytes) {
  std::string bytes;
  encode(Hello{1}, bytes);
  EXPECT_EQ(bytes, frame("\x00\x96\x01\x00\x00\x00\xc2\x00"s));
  EXPECT_EQ(std::get<Hello>(**decode(frame("\x00\x95\x01\x00\x00\x00\xc2"s))).version, 1);
  EXPECT_EQ(std::get<Hello>(**decode(frame("\x00\x91\x01"s))).version, 1);
}

TEST(Codec, TakesAWatchThatLacksItsLastField) {
  std::string bytes;
  encode(Watch{7, "a", 9, "b"}, bytes);
  const std::string kind = bytes.substr(frame("").size(), 1);
  const auto watch = std::get<Watch>(*decode(frame(kind + "\x94\x07\xa1\x61\x09\xa1\x62")).value());
  EXPECT_EQ(watch.value, "b");
  EXPECT_FALSE(watch.once);
}

TEST(Codec, KeepsUnsetImageDisksApartFromNone) {
  std::string bytes;
  encode(Acquire{7, {{"all"}, {"none", std::vector<uint32_t>()}, {"a\n\"é", {{0, 2}}}}, 9}, bytes);
  const auto acquire = std::get<Acquire>(**decode(bytes));
  EXPECT_EQ(acquire.id, 7);
  EXPECT_EQ(acquire.wait_us, 9);
  ASSERT_EQ(acquire.leases.size(), 3);
  EXPECT_FALSE(acquire.leases[0].image_disks);
  EXPECT_THAT(acquire.leases[1].image_disks, testing::Optional(testing::IsEmpty()));
  EXPECT_EQ(acquire.leases[2].name, "a\n\"é");
  EXPECT_THAT(*acquire.leases[2].image_disks, testing::ElementsAre(0, 2));
}

TEST(Codec, TheLargestCallFits) {
  const LeaseRequest longest{std::string(255, 'x'), {{0, 1, 2, 3, 4}}};
  std::string bytes;
  encode(Acquire{1, std::vector(kMaxLeasesPerCall, longest)}, bytes);
  EXPECT_EQ(std::get<Acquire>(**decode(bytes)).leases.size(), kMaxLeasesPerCall);
}

TEST(Codec, APackedListReadsBackAsItsLeases) {
  const std::vector<LeaseRequest> leases{{"all"},
                                         {"", std::vector<uint32_t>()},
                                         {std::string(300, 'x'), {{0, 70000}}, UINT64_MAX},
                                         {.name = "shared", .shared = true},
                                         {.name = "image", .image = "/dev/a"},
                                         {.name = "value", .value = "a\0b"s}};
  const auto packed = std::make_shared<Packed>(leases);
  std::string direct;
  encode(Acquire{.id = 7, .leases = leases, .wait_us = 9, .together = true}, direct);
  std::string bytes;
  encode(Acquire{.id = 7, .wait_us = 9, .together = true, .packed = packed}, bytes);
  std::string again;
  encode(**decode(bytes), again);
  EXPECT_EQ(again, direct);
  for (size_t i = 0; i < leases.size(); ++i) EXPECT_EQ(packed->name(i), leases[i].name);
}

TEST(Codec, FramesMayBeCutAnywhere) {
  std::string bytes;
  for (Id id = 0; id < 500; ++id) encode(Release{id, {std::string(id, 'x')}}, bytes);
  std::mt19937 random(1);
  Decoder<Request> decoder;
  Id next = 0;
  for (size_t at = 0, size = 0; at < bytes.size(); at += size) {
    size = random() % 700;
    decoder.feed(std::string_view(bytes).substr(at, size));
    while (const auto request = decoder.next().value()) {
      EXPECT_EQ(std::get<Release>(*request).leases[0].size(), next++);
    }
  }
  EXPECT_EQ(next, 500);
}

TEST(Codec, IgnoresFieldsThatANewerVersionAdded) {
  EXPECT_EQ(std::get<Hello>(**decode(frame("\x00\x97\x01\x00\x00\x00\xc2\x00\xc3"s))).version, 1);
}

TEST(Codec, NamesWhatIsWrong) {
  EXPECT_THAT(decode("GET / HTTP/1.1").error(), HasSubstr("claims"));
  EXPECT_THAT(decode(frame("")).error(), HasSubstr("claims 0"));
  EXPECT_THAT(decode(frame("\x63\x90"s)).error(), HasSubstr("unknown type 99"));
  EXPECT_THAT(decode(frame("\x00\x90"s)).error(), HasSubstr("missing"));
  EXPECT_THAT(decode(frame("\x00\x91\xa1x"s)).error(), HasSubstr("mistyped"));
  EXPECT_THAT(decode(frame("\x00\x91\x01\x01"s)).error(), HasSubstr("stray"));
  EXPECT_THAT(decode(frame("\x00\xdd\xff\xff\xff\xff"s)).error(), HasSubstr("malformed"));
  EXPECT_THAT(decode(frame("\x00"s + std::string(50, '\x91'))).error(), HasSubstr("malformed"));
}

}  // namespace
}  // namespace tenure::wire
