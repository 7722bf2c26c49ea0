#include "images/network_disks.h"

#include <gmock/gmock.h>

#include "images/leases.h"

namespace tenure {
namespace {

std::string identity_of(const std::string& text) {
  return storage_at_address_or_url(text).identity;
}

TEST(NetworkDisks, EachSpellingHasTheIdentityThatAGuestTakes) {
  const std::map<std::string, std::vector<std::string>> spellings{
      {network_address("nbd", "vm 17"),
       {"nbd://10.0.0.1/vm 17", "NBD://array:10809/vm%2017", "nbds://me@[::1]:7/vm 17?tls=on",
        "nbd+unix:///vm 17?socket=/run/a", "nbd://a/vm 17#b"}},
      {network_address("nbd", "", "array"),
       {"nbd://10.0.0.1/", "nbd://[::1]:10809", "nbd+tcp://other-name:10809/"}},
      {network_address("nbd", "", "/run/a&b"), {"nbd+unix:///?socket=/run//a%26b"}},
      {network_address("iscsi", "iqn.a:B"),
       {"iscsi://iqn.a:b/0", "iscsi://me%word@10.0.0.1:3260/IQN.a:b/00", "iser://a/iqn.a%3Ab/0"}},
      {network_address("rbd", "pool/vm"), {"rbd://pool/vm", "rbd://pool//vm"}},
      {network_address("gluster", "bricks/vm"),
       {"gluster://bricks/vm", "gluster+tcp://server:24007/bricks/vm"}},
      {network_address("ssh", "/vms/a"), {"ssh://me@server/vms/a", "ssh:///vms/./a"}}};
  std::set<std::string> identities;
  for (const auto& [address, texts] : spellings) {
    const std::string identity = storage_at_address(address).identity;
    EXPECT_TRUE(identities.insert(identity).second) << identity;
    for (const std::string& text : texts) EXPECT_EQ(identity_of(text), identity) << text;
  }
}

TEST(NetworkDisks, OtherDisksAreOtherImages) {
  std::set<std::string> leases;
  for (const char* text : {"nbd://a/x", "nbd://a/y", "nbd://a:1", "nbd://a:2", "nbd://a/web:1",
                           "nbd://a/db:1", "iscsi://a/iqn.a/1", "iscsi://iqn.a/2", "rbd://p/x",
                           "rbd://q/x", "rbd://p/space/x", "gluster://v/x", "gluster://w/x"}) {
    ASSERT_NE(identity_of(text), "") << text;
    for (const std::string& lease : identity_leases(storage_at_address_or_url(text)))
      EXPECT_TRUE(leases.insert(lease).second) << text;
  }
}

// A guest's export may be called "a/x", and a host with release 0.4 takes the text as it is.
TEST(NetworkDisks, ATextAlsoStandsForItself) {
  EXPECT_THAT(storage_at_address_or_url("nbd://a/x").aliases, testing::ElementsAre("nbd://a/x"));
  EXPECT_THAT(storage_at_address("nbd://a:1/").aliases, testing::ElementsAre("nbd://a:1"));
  EXPECT_THAT(storage_at_address("nbd://a/x").aliases, testing::IsEmpty());
}

TEST(NetworkDisks, WhatShowsNoDiskHasNoIdentity) {
  for (const char* text : {"nbd://array", "nbd://", "://a/b", "file:///pool/vm", "nbd://a/%2",
                           "iscsi://server/iqn.a", "rbd://monitor:6789/pool/vm", "rbd://vm"})
    EXPECT_EQ(identity_of(text), "") << text;
}

}  // namespace
}  // namespace tenure
