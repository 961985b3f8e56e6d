#!/usr/bin/python3
"""Each step fills a folder and renames it. All are read and removed at the end. One kill gives 65, though all is right. CONTROL=1 kills nobody."""
from common import compare, stepping

compare(stepping('os.mkdir("partial"); Path("partial/u").write_text("x"); shutil.rmtree(f"out/{step}", True); os.rename("partial", f"out/{step}")',
                 'os.makedirs("out", exist_ok=True)',
                 'Path("image").write_text("".join(each.read_text() for each in Path("out").glob("*/u"))); shutil.rmtree("out")'), "8")
