#include "platform/disks/designators.h"

#include <gtest/gtest.h>

#include "platform/disks/test_sysfs.h"
#include "platform/test_support.h"

namespace tenure {
namespace {

using namespace std::literals;

std::string designator(char code_set, char kind, const std::string& value) {
  return std::string{code_set, kind, 0, static_cast<char>(value.size())} + value;
}
std::string page_with(const std::string& designators) {
  return "\0\x83\0"s + static_cast<char>(designators.size()) + designators;
}
std::string naa(char last) {
  return "\x60\x01\x40\x5a\x11\x11\x11\x11\x22\x22\x22\x22\x33\x33\x33"s + last;
}

struct Lun {
  std::string wwid;  // Its map's.
  std::string own;
  std::string neighbours;
};
const std::vector<Lun> kLuns{
    {"36001405a111111112222222233333301", designator(1, 3, naa(1)), designator(1, 3, naa(2))},
    {"24142434445464748", designator(1, 2, "ABCDEFGH"), designator(1, 2, "ABCDEFGI")},
    {"1IET_00010001", designator(2, 1, "IET     00010001\0\0"s),
     designator(2, 1, "IET     00010002")},
    {"1ACME_lun_1", designator(2, 1, "ACME    lun 1"), designator(2, 1, "ACME    lun 11")},
    {"8iqn.2001-04.com.acme:lun1", designator(3, 8, "iqn.2001-04.com.acme:lun1\0"s),
     designator(3, 8, "iqn.2001-04.com.acme:lun2\0"s)},
    {"352004567ba64678d", designator(3, 8, "naa.52004567BA64678D"),
     designator(3, 8, "naa.52004567BA64678E")},
    {"82001-04.com.acme:lun1", designator(3, 8, "iqn.2001-04.com.acme:lun1\0"s),
     designator(3, 8, "iqn.2001-04.com.acme:lun2\0"s)},
    {"8naa.52004567BA64678D", designator(3, 8, "naa.52004567BA64678D"),
     designator(3, 8, "naa.52004567BA64678E")},
    // ID_WWN has only the half that an array's LUNs share.
    {"0x6001405a11111111", designator(1, 3, naa(1)), designator(1, 3, naa(2))},
    {"0ACME_DISK_serial-1", designator(2, 0, "serial-1"), designator(2, 0, "serial-2")},
};

class Designators : public LoopTest {
 protected:
  void scan(const std::string& wwid, const std::string& designators) {
    sys_.put("dm-0/dm/uuid", "mpath-" + wwid);
    sys_.put("sda/device/vpd_pg83", page_with(designators));
  }
  Leads leads(const std::string& owner, const std::string& designators) {
    return leads_by_page(sys_ / owner, sys_ / "sda", page_with(designators));
  }

  const TestSysfs sys_{path("sys")};
};

TEST_F(Designators, EveryKindTellsALunFromItsNeighbour) {
  for (const Lun& lun : kLuns) {
    scan(lun.wwid, lun.own);
    for (const char* owner : {"dm-0", "sda"}) {
      EXPECT_EQ(leads(owner, lun.own), Leads::kToItsLun) << lun.wwid << ' ' << owner;
      EXPECT_EQ(leads(owner, lun.neighbours), Leads::kElsewhere) << lun.wwid << ' ' << owner;
    }
  }
}

TEST_F(Designators, ARescanDoesNotMakeAnotherLunTheMaps) {
  scan(kLuns[2].wwid, kLuns[2].neighbours);
  EXPECT_EQ(leads("dm-0", kLuns[2].neighbours), Leads::kElsewhere);
}

TEST_F(Designators, WhatManyLunsShareProvesNothing) {
  const std::string vendor = designator(2, 1, "ACME");
  const std::string port = designator(1, 0x13, naa(1));
  scan(kLuns[0].wwid, vendor + kLuns[0].own);
  for (const char* owner : {"dm-0", "sda"})
    EXPECT_EQ(leads(owner, vendor + port + kLuns[0].neighbours), Leads::kElsewhere);
}

TEST_F(Designators, APageWithNoneOrOnlyAPartOfOneSaysNothing) {
  scan(kLuns[0].wwid, kLuns[0].own);
  EXPECT_EQ(leads("dm-0", ""), Leads::kUnknown);
  EXPECT_EQ(leads("dm-0", kLuns[0].own.substr(0, 12)), Leads::kUnknown);
  EXPECT_EQ(leads_by_page(sys_ / "dm-0", sys_ / "sda", ""), Leads::kUnknown);
}

}  // namespace
}  // namespace tenure
