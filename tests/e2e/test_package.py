"""The Debian package, unpacked into a scratch folder."""
import gzip
import subprocess
import tempfile
import unittest
from pathlib import Path

from harness import ROOT, VP

BUILD_DEB = ROOT / "packaging/build-deb"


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
        self.assertEqual(complete("cluster", "res"), ["resume", "restart"])
        self.assertEqual(complete("cluster", "up", "--n"), ["--nodes", "--no-work", "--need"])
        self.assertEqual(complete("kill", "-s", "US"), ["USR1", "USR2"])
