#include "libvirt/state.h"

#include <gmock/gmock.h>

#include <random>

#include "libvirt/resource.h"

namespace tenure::libvirt {
namespace {

using testing::HasSubstr;

TEST(LockState, KeepsAnyNameInPlainCharacters) {
  State state{{"guests/vm-1", UINT64_MAX}, {"guests/quorum", kShared}};
  for (int byte = 1; byte < 256; ++byte)
    state.emplace_back(std::string(2, static_cast<char>(byte)), byte);
  std::ranges::sort(state);

  const std::string text = format_state(state);
  EXPECT_THAT(text, testing::MatchesRegex("[-A-Za-z0-9_./%= ]+"));
  EXPECT_EQ(parse_state(text), state);
  EXPECT_EQ(generation_in(state, "aa"), 'a');
  EXPECT_EQ(generation_in(state, "ab"), 0);
}

TEST(LockState, MayHaveNoLeases) {
  EXPECT_EQ(parse_state(format_state({})), State());
  EXPECT_EQ(parse_state(""), State());
}

TEST(LockState, RefusesSanlocksOwn) {
  EXPECT_THAT(parse_state("guests:vm-1:/dev/a:1048576:7").error(), HasSubstr("not Tenure's"));
}

TEST(LockState, RefusesDamage) {
  for (const std::string rest : {"a", "a=", "=1", "a=0", "a=-1", "a=1x", "a%4=1", "a%zz=1",
                                 "a=1 a=2", "b=1 a=2", "a=1  b=2", "a=18446744073709551616"}) {
    EXPECT_FALSE(parse_state("tenure1 " + rest)) << rest;
  }
}

TEST(Resource, EveryNameSplitsIntoPartsThatFit) {
  std::mt19937 random(1);
  const auto fill = [&](char* field, size_t least) {
    const size_t size = std::uniform_int_distribution<size_t>(least, SANLK_NAME_LEN)(random);
    std::generate_n(field, size, [&] { return random() % 8 == 0 ? '/' : 'x'; });
  };
  for (int round = 0; round < 20000; ++round) {
    sanlk_resource first{};
    fill(first.lockspace_name, 0);
    fill(first.name, 1);
    sanlk_resource second{};
    ASSERT_TRUE(set_lease_name(second, lease_name(first))) << lease_name(first);
    ASSERT_EQ(lease_name(second), lease_name(first));
  }
  sanlk_resource resource{};
  EXPECT_FALSE(set_lease_name(resource, std::string(SANLK_NAME_LEN + 1, 'x')));
}

TEST(Resource, ItsPathNamesItsImageDisks) {
  EXPECT_EQ(image_disks_at("/tenure/image-disk-1").value(), std::vector<uint32_t>({1}));
  EXPECT_EQ(image_disks_at("image-disk-0,2").value(), std::vector<uint32_t>({0, 2}));
  EXPECT_EQ(image_disks_at("/image-disk-1/leases").value(), std::nullopt);
  EXPECT_EQ(image_disks_at("").value(), std::nullopt);
  for (const std::string list : {"", "x", "0,", ",0", "0 1", "-1", "0.img", "99999999999"})
    EXPECT_FALSE(image_disks_at("/image-disk-" + list)) << list;
}

}  // namespace
}  // namespace tenure::libvirt
