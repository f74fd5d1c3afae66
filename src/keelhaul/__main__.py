from keelhaul.cli import main

main()
