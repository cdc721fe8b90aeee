"""The packages, unpacked into a scratch folder."""
import gzip
import os
import re
import subprocess
import tempfile
import unittest
from pathlib import Path

from harness import ROOT, VP

BUILD_DEB = ROOT / "packaging/build-deb"
IS_SANITIZED = b"__asan_init" in Path(VP).read_bytes()
if IS_SANITIZED:  # Its programs have over a gigabyte even when stripped, which is too much to compress in time.
    os.environ["DPKG_DEB_COMPRESSOR_TYPE"] = "none"


class Package(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.root = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="vp-")))
        cls.deb = subprocess.check_output([BUILD_DEB, Path(VP).parents[1], cls.root], text=True).strip()
        subprocess.run(["dpkg-deb", "--extract", cls.deb, cls.root], check=True)

    def shell(self, script):
        return subprocess.check_output(["bash", "-c", script], text=True, cwd=self.root,
                                       env={"PATH": f"{self.root}/usr/bin:/usr/bin:/bin", "VP_CLUSTER": self.root / "farm"})

    def test_its_programs_run_a_cluster(self):
        self.addCleanup(self.shell, "vp cluster down")
        self.assertEqual(self.shell("vp cluster up --nodes 2 >/dev/null && VP_NODE=1 vp run -c 'whereami & wait'"), "2\n")

    def test_it_depends_on_its_libraries(self):
        self.assertIn("libssl3", self.shell(f"dpkg-deb --field {self.deb} Depends"))

    def test_its_documents_have_no_dead_links(self):
        done = subprocess.run([ROOT / "tools/check-links", self.root / "usr/share/doc/vproc"], capture_output=True, text=True)
        self.assertEqual((done.returncode, done.stderr), (0, ""))

    def test_each_command_has_a_manual(self):
        for page, word in (("vp", "drain"), ("vp-kill", "request"), ("vp-cluster", "partition"), ("vp-cluster-up", "transport"),
                           ("vpd", "config"), ("vsh", "whereami")):
            self.assertIn(word, gzip.decompress((self.root / f"usr/share/man/man1/{page}.1.gz").read_bytes()).decode())

    def test_bash_completes_commands_and_options(self):
        def complete(*words):
            return self.shell(f""". usr/share/bash-completion/completions/vp
                COMP_WORDS=(vp {' '.join(words)}) COMP_CWORD={len(words)}
                _vp vp "${{COMP_WORDS[-1]}}" "${{COMP_WORDS[-2]}}"; echo "${{COMPREPLY[@]}}" """).split()
        self.assertEqual(complete("mi"), ["migrate"])
        self.assertEqual(complete("cluster", "res"), ["resume", "restart", "restore"])
        self.assertEqual(complete("cluster", "up", "--n"), ["--nodes", "--no-work", "--need"])
        self.assertEqual(complete("kill", "-s", "US"), ["USR1", "USR2"])


class OtherSystems(unittest.TestCase):
    def test_the_programs_need_nothing_that_rocky_9_lacks(self):
        newest = {"GLIBC": (2, 34), "GCC": (7, 0, 0), "OPENSSL": (3, 0, 0)}
        libraries = {"ld-linux-x86-64.so.2", "libc.so.6", "libm.so.6", "libgcc_s.so.1", "libssl.so.3", "libcrypto.so.3"}
        for program in ("vp", "vpd", "vsh"):
            headers = subprocess.check_output(["objdump", "-p", Path(VP).with_name(program)], text=True)
            if "libstdc++" in headers and IS_SANITIZED:
                self.skipTest("a sanitized build is not shipped")
            self.assertLessEqual(set(re.findall(r"NEEDED +(\S+)", headers)), libraries, program)
            versions = re.findall(r"^ +0x\w+ 0x\w+ \d+ ([A-Z]+)_(\S+)$", headers, re.MULTILINE)
            self.assertIn(("GLIBC", "2.34"), versions)
            for library, version in versions:
                self.assertLessEqual(tuple(map(int, version.split("."))), newest[library], f"{program} needs {library}_{version}")

    def test_the_rpm_has_the_tarballs_files_and_asks_for_its_libraries(self):
        with tempfile.TemporaryDirectory(prefix="vp-") as folder:
            def output(*words):
                return subprocess.check_output(words, text=True).splitlines()
            (rpm,), (tarball,) = (output(ROOT / f"packaging/build-{kind}", Path(VP).parents[1], folder) for kind in ("rpm", "tarball"))
            query = ("rpm", "--dbpath", folder, "--query", "--package", rpm)
            files = {"/" + name.partition("/")[2] for name in output("tar", "-tf", tarball) if not name.endswith("/")}
            self.assertLessEqual({"/usr/bin/vpd", "/usr/bin/need", "/usr/lib/systemd/system/vpd.service"}, files)
            self.assertLessEqual({name.replace("share/vproc/python", "lib/python3.9/site-packages") for name in files},
                                 set(output(*query, "--list")))
            self.assertIn("libssl.so.3()(64bit)", output(*query, "--requires"))
