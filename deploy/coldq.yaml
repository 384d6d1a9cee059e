AWSTemplateFormatVersion: "2010-09-09"
Transform: AWS::LanguageExtensions
Description: The worker functions, buckets and permissions of one coldq installation. See docs/aws.md.

Parameters:
  InstallationName:
    Type: String
    Description: The start of the functions' names, which is unique in the account and region. Clients set COLDQ_INSTALLATION to it.
    AllowedPattern: "[a-z0-9-]{1,50}"
    Default: coldq
  BucketName:
    Type: String
    Description: The bucket for the catalog and the results. Scratch buckets add -scratch-NN to this name.
    AllowedPattern: "[a-z0-9][a-z0-9-]{1,50}[a-z0-9]"
  CreateBuckets:
    Type: String
    Description: With `false`, this installation uses the buckets, and so the tables and results, of another stack.
    AllowedValues: ["true", "false"]
    Default: "true"
  ArchiveArns:
    Type: CommaDelimitedList
    Description: The buckets and objects that tables may use, such as arn:aws:s3:::ticks,arn:aws:s3:::ticks/*
  PackageBucket:
    Type: String
    Description: The bucket, in this region, that holds coldq-function.zip from scripts/package.
  PackageKey:
    Type: String
    Description: The key of that package. A new key updates the functions.
  ExportArns:
    Type: CommaDelimitedList
    Description: The buckets and objects that every analyst may write and delete for COPY, in the form of ArchiveArns, besides exports/ in the main bucket.
    Default: ""
  RequestPayer:
    Type: String
    Description: With `requester`, workers accept the charges of Requester Pays buckets.
    AllowedValues: [owner, requester]
    Default: owner
  FunctionConcurrency:
    Type: String
    Description: >-
      The concurrency to reserve for each of the 16 shared functions, which is also its limit. 0 sets none.
      Lambda keeps 100 executions unreserved, so the default quota of 1,000 allows at most 56 with WriterConcurrency.
    AllowedPattern: "0|[1-9][0-9]*"
    Default: "0"
  WriterConcurrency:
    Type: String
    Description: The same for each of the 16 functions of catalog writers.
    AllowedPattern: "0|[1-9][0-9]*"
    Default: "0"

Conditions:
  HasExportArns: !Not [!Equals [!Join ["", !Ref ExportArns], ""]]
  HasConcurrencyLimit: !Not [!Equals [!Ref FunctionConcurrency, "0"]]
  HasWriterLimit: !Not [!Equals [!Ref WriterConcurrency, "0"]]
  OwnsBuckets: !Equals [!Ref CreateBuckets, "true"]

Resources:
  MainBucket:
    Type: AWS::S3::Bucket
    Condition: OwnsBuckets
    DeletionPolicy: RetainExceptOnCreate
    UpdateReplacePolicy: Retain
    Properties:
      BucketName: !Ref BucketName
      PublicAccessBlockConfiguration:
        BlockPublicAcls: true
        BlockPublicPolicy: true
        IgnorePublicAcls: true
        RestrictPublicBuckets: true
      LifecycleConfiguration:
        Rules:
          - Id: AbortExportUploads
            Status: Enabled
            Prefix: exports/
            AbortIncompleteMultipartUpload:
              DaysAfterInitiation: 1

  # S3 gives a new bucket its own request capacity, and a new prefix none.
  Fn::ForEach::ScratchBuckets:
    - Index
    - ["00", "01", "02", "03", "04", "05", "06", "07", "08", "09", "10", "11", "12", "13", "14", "15",
       "16", "17", "18", "19", "20", "21", "22", "23", "24", "25", "26", "27", "28", "29", "30", "31",
       "32", "33", "34", "35", "36", "37", "38", "39", "40", "41", "42", "43", "44", "45", "46", "47",
       "48", "49", "50", "51", "52", "53", "54", "55", "56", "57", "58", "59", "60", "61", "62", "63"]
    - ScratchBucket${Index}:
        Type: AWS::S3::Bucket
        Condition: OwnsBuckets
        Properties:
          BucketName: !Sub ${BucketName}-scratch-${Index}
          PublicAccessBlockConfiguration:
            BlockPublicAcls: true
            BlockPublicPolicy: true
            IgnorePublicAcls: true
            RestrictPublicBuckets: true
          LifecycleConfiguration:
            Rules:
              - Id: ExpireScratch
                Status: Enabled
                ExpirationInDays: 1
                AbortIncompleteMultipartUpload:
                  DaysAfterInitiation: 1

  # The keys of a query start with its ID. That has 11 digits of time, then 0 if the shared functions run the query or 1
  # if the writers' functions do, then 4 digits of the hash of the user's name, and 8 random ones.
  # Any analyst can invoke the shared functions with any plan, so their role may change nothing that is finished.

  # What both workers and clients do. Without ListBucket, S3 answers a GET of a missing key with 403 instead of 404.
  QueryPolicy:
    Type: AWS::IAM::ManagedPolicy
    Properties:
      PolicyDocument:
        Version: "2012-10-17"
        Statement:
          - Sid: InvokeWorkers
            Effect: Allow
            Action: [lambda:InvokeFunction, lambda:GetFunctionConcurrency]
            # With `*`, this would also match an installation that is named NAME-worker-x.
            Resource:
              - !Sub arn:${AWS::Partition}:lambda:${AWS::Region}:${AWS::AccountId}:function:${InstallationName}-worker-?
              - !Sub arn:${AWS::Partition}:lambda:${AWS::Region}:${AWS::AccountId}:function:${InstallationName}-worker-??
          - Sid: ListBuckets
            Effect: Allow
            Action: s3:ListBucket
            Resource:
              - !Sub arn:${AWS::Partition}:s3:::${BucketName}
              - !Sub arn:${AWS::Partition}:s3:::${BucketName}-scratch-??
            # Anyone can register a bucket name that matches the pattern.
            Condition:
              StringEquals:
                s3:ResourceAccount: !Ref AWS::AccountId
          - Sid: ReadQueryObjectsAndExports
            Effect: Allow
            Action: s3:GetObject
            Resource:
              - !Sub arn:${AWS::Partition}:s3:::${BucketName}-scratch-??/scratch/*
              - !Sub arn:${AWS::Partition}:s3:::${BucketName}/outcomes/*
              - !Sub arn:${AWS::Partition}:s3:::${BucketName}/results/*
              - !Sub arn:${AWS::Partition}:s3:::${BucketName}/exports/*
            Condition:
              StringEquals:
                s3:ResourceAccount: !Ref AWS::AccountId
          - Sid: WriteSharedScratch
            Effect: Allow
            Action: [s3:PutObject, s3:DeleteObject]
            Resource:
              - !Sub arn:${AWS::Partition}:s3:::${BucketName}-scratch-??/scratch/???????????0*
              - !Sub arn:${AWS::Partition}:s3:::${BucketName}-scratch-??/scratch/ticket.*
            Condition:
              StringEquals:
                s3:ResourceAccount: !Ref AWS::AccountId
          # An outcome has the BLAKE3 of each file that it names, and those names cannot be guessed before.
          - Sid: CreateOutcomesAndResults
            Effect: Allow
            Action: s3:PutObject
            Resource:
              - !Sub arn:${AWS::Partition}:s3:::${BucketName}/outcomes/???????????0*
              - !Sub arn:${AWS::Partition}:s3:::${BucketName}/results/*
            Condition:
              "Null":
                s3:if-none-match: "false"
          - !If
            - HasExportArns
            - Sid: ReadOtherExports
              Effect: Allow
              Action: [s3:GetObject, s3:ListBucket]
              Resource: !Ref ExportArns
            - !Ref AWS::NoValue

  WorkerLogGroup:
    Type: AWS::Logs::LogGroup
    DeletionPolicy: Delete
    UpdateReplacePolicy: Delete
    Properties:
      RetentionInDays: 7

  WorkerRole:
    Type: AWS::IAM::Role
    Properties:
      AssumeRolePolicyDocument:
        Version: "2012-10-17"
        Statement:
          - Effect: Allow
            Principal:
              Service: lambda.amazonaws.com
            Action: sts:AssumeRole
      ManagedPolicyArns:
        - !Ref QueryPolicy
      Policies:
        - PolicyName: Worker
          PolicyDocument:
            Version: "2012-10-17"
            Statement:
              - Sid: ReadArchive
                Effect: Allow
                Action: [s3:GetObject, s3:GetObjectVersion, s3:ListBucket, s3:ListBucketVersions]
                Resource: !Ref ArchiveArns
              - Sid: CreateUserFilesAndManifests
                Effect: Allow
                Action: s3:PutObject
                Resource:
                  - !Sub arn:${AWS::Partition}:s3:::${BucketName}/users/*/catalog/data/*.parquet
                  - !Sub arn:${AWS::Partition}:s3:::${BucketName}/users/*/catalog/manifests/*
                Condition:
                  "Null":
                    s3:if-none-match: "false"
              - Sid: ReadTableFilesAndManifests
                Effect: Allow
                Action: s3:GetObject
                Resource:
                  - !Sub arn:${AWS::Partition}:s3:::${BucketName}/catalog/data/*
                  - !Sub arn:${AWS::Partition}:s3:::${BucketName}/catalog/manifests/*
                  # All analysts share the workers, so any of them can read these files through a query.
                  - !Sub arn:${AWS::Partition}:s3:::${BucketName}/users/*/catalog/data/*
                  - !Sub arn:${AWS::Partition}:s3:::${BucketName}/users/*/catalog/manifests/*
              # `*` matches `/`, so the patterns above also match keys below these directories.
              - Sid: ProtectUserVersions
                Effect: Deny
                Action: s3:PutObject
                Resource:
                  - !Sub arn:${AWS::Partition}:s3:::${BucketName}/users/*/catalog/versions/*
                  - !Sub arn:${AWS::Partition}:s3:::${BucketName}/users/*/catalog/retained/*
              # With this condition, PutObject allows the parts of a multipart upload, but not its completion.
              - Sid: UploadExportParts
                Effect: Allow
                Action: s3:PutObject
                Resource: !Sub arn:${AWS::Partition}:s3:::${BucketName}/exports/*
                Condition:
                  Bool:
                    s3:ObjectCreationOperation: "false"
              - !If
                - HasExportArns
                - Sid: UploadOtherExportParts
                  Effect: Allow
                  Action: s3:PutObject
                  Resource: !Ref ExportArns
                  Condition:
                    Bool:
                      s3:ObjectCreationOperation: "false"
                - !Ref AWS::NoValue
              - Sid: WriteLogs
                Effect: Allow
                Action: [logs:CreateLogStream, logs:PutLogEvents]
                Resource: !GetAtt WorkerLogGroup.Arn

  # Has the statements of WorkerRole, and those for the queries that change the shared catalog.
  WriterRole:
    Type: AWS::IAM::Role
    Properties:
      AssumeRolePolicyDocument:
        Version: "2012-10-17"
        Statement:
          - Effect: Allow
            Principal:
              Service: lambda.amazonaws.com
            Action: sts:AssumeRole
      ManagedPolicyArns:
        - !Ref QueryPolicy
      Policies:
        - PolicyName: Writer
          PolicyDocument:
            Version: "2012-10-17"
            Statement:
              - Sid: InvokeWriters
                Effect: Allow
                Action: lambda:InvokeFunction
                Resource:
                  - !Sub arn:${AWS::Partition}:lambda:${AWS::Region}:${AWS::AccountId}:function:${InstallationName}-writer-?
                  - !Sub arn:${AWS::Partition}:lambda:${AWS::Region}:${AWS::AccountId}:function:${InstallationName}-writer-??
              - Sid: WriteWriterScratch
                Effect: Allow
                Action: [s3:PutObject, s3:DeleteObject]
                Resource: !Sub arn:${AWS::Partition}:s3:::${BucketName}-scratch-??/scratch/???????????1*
                Condition:
                  StringEquals:
                    s3:ResourceAccount: !Ref AWS::AccountId
              - Sid: CreateWriterOutcomesAndSharedFiles
                Effect: Allow
                Action: s3:PutObject
                Resource:
                  - !Sub arn:${AWS::Partition}:s3:::${BucketName}/outcomes/???????????1*
                  - !Sub arn:${AWS::Partition}:s3:::${BucketName}/catalog/data/*.parquet
                  - !Sub arn:${AWS::Partition}:s3:::${BucketName}/catalog/manifests/*
                Condition:
                  "Null":
                    s3:if-none-match: "false"
              - Sid: ReadArchive
                Effect: Allow
                Action: [s3:GetObject, s3:GetObjectVersion, s3:ListBucket, s3:ListBucketVersions]
                Resource: !Ref ArchiveArns
              - Sid: CreateUserFilesAndManifests
                Effect: Allow
                Action: s3:PutObject
                Resource:
                  - !Sub arn:${AWS::Partition}:s3:::${BucketName}/users/*/catalog/data/*.parquet
                  - !Sub arn:${AWS::Partition}:s3:::${BucketName}/users/*/catalog/manifests/*
                Condition:
                  "Null":
                    s3:if-none-match: "false"
              - Sid: ReadTableFilesAndManifests
                Effect: Allow
                Action: s3:GetObject
                Resource:
                  - !Sub arn:${AWS::Partition}:s3:::${BucketName}/catalog/data/*
                  - !Sub arn:${AWS::Partition}:s3:::${BucketName}/catalog/manifests/*
                  - !Sub arn:${AWS::Partition}:s3:::${BucketName}/users/*/catalog/data/*
                  - !Sub arn:${AWS::Partition}:s3:::${BucketName}/users/*/catalog/manifests/*
              - Sid: ProtectUserVersions
                Effect: Deny
                Action: s3:PutObject
                Resource:
                  - !Sub arn:${AWS::Partition}:s3:::${BucketName}/users/*/catalog/versions/*
                  - !Sub arn:${AWS::Partition}:s3:::${BucketName}/users/*/catalog/retained/*
              - Sid: UploadExportParts
                Effect: Allow
                Action: s3:PutObject
                Resource: !Sub arn:${AWS::Partition}:s3:::${BucketName}/exports/*
                Condition:
                  Bool:
                    s3:ObjectCreationOperation: "false"
              - !If
                - HasExportArns
                - Sid: UploadOtherExportParts
                  Effect: Allow
                  Action: s3:PutObject
                  Resource: !Ref ExportArns
                  Condition:
                    Bool:
                      s3:ObjectCreationOperation: "false"
                - !Ref AWS::NoValue
              - Sid: WriteLogs
                Effect: Allow
                Action: [logs:CreateLogStream, logs:PutLogEvents]
                Resource: !GetAtt WorkerLogGroup.Arn

  # Each function scales by 1,000 environments in 10 s, so invocations are spread over 16.
  Fn::ForEach::Workers:
    - Index
    - ["0", "1", "2", "3", "4", "5", "6", "7", "8", "9", "10", "11", "12", "13", "14", "15"]
    - Worker${Index}:
        Type: AWS::Lambda::Function
        Properties:
          FunctionName: !Sub ${InstallationName}-worker-${Index}
          Runtime: provided.al2023
          Architectures: [x86_64]
          Handler: bootstrap
          Code:
            S3Bucket: !Ref PackageBucket
            S3Key: !Ref PackageKey
          Role: !GetAtt WorkerRole.Arn
          # The size that has one vCPU.
          MemorySize: 1769
          Timeout: 900
          # Workers invoke workers. A query's deadline and cost limit end that recursion.
          RecursiveLoop: Allow
          ReservedConcurrentExecutions: !If [HasConcurrencyLimit, !Ref FunctionConcurrency, !Ref AWS::NoValue]
          Environment:
            Variables:
              AWS_REQUEST_PAYER: !Ref RequestPayer
              # By default glibc repeats a lost DNS query after 5 s.
              RES_OPTIONS: timeout:1 attempts:5
          EphemeralStorage:
            Size: 2048
          LoggingConfig:
            LogGroup: !Ref WorkerLogGroup
      Writer${Index}:
        Type: AWS::Lambda::Function
        Properties:
          FunctionName: !Sub ${InstallationName}-writer-${Index}
          Runtime: provided.al2023
          Architectures: [x86_64]
          Handler: bootstrap
          Code:
            S3Bucket: !Ref PackageBucket
            S3Key: !Ref PackageKey
          Role: !GetAtt WriterRole.Arn
          MemorySize: 1769
          Timeout: 900
          RecursiveLoop: Allow
          ReservedConcurrentExecutions: !If [HasWriterLimit, !Ref WriterConcurrency, !Ref AWS::NoValue]
          Environment:
            Variables:
              AWS_REQUEST_PAYER: !Ref RequestPayer
              RES_OPTIONS: timeout:1 attempts:5
          EphemeralStorage:
            Size: 2048
          LoggingConfig:
            LogGroup: !Ref WorkerLogGroup

  AnalystPolicy:
    Type: AWS::IAM::ManagedPolicy
    Properties:
      PolicyDocument:
        Version: "2012-10-17"
        Statement:
          - Sid: ReadCatalog
            Effect: Allow
            Action: s3:GetObject
            Resource: !Sub arn:${AWS::Partition}:s3:::${BucketName}/catalog/*
          # For ATTACH. This matches nothing unless the user or the role's session has the tag ColdqUser.
          - Sid: UseOwnCatalogs
            Effect: Allow
            Action: [s3:GetObject, s3:PutObject, s3:DeleteObject]
            Resource: !Sub arn:${AWS::Partition}:s3:::${BucketName}/users/${!aws:PrincipalTag/ColdqUser}/*
          - Sid: WriteOwnExports
            Effect: Allow
            Action: [s3:PutObject, s3:DeleteObject, s3:AbortMultipartUpload]
            Resource: !Sub arn:${AWS::Partition}:s3:::${BucketName}/exports/${!aws:PrincipalTag/ColdqUser}/*
          - !If
            - HasExportArns
            - Sid: WriteOtherExports
              Effect: Allow
              Action: [s3:PutObject, s3:DeleteObject, s3:AbortMultipartUpload]
              Resource: !Ref ExportArns
            - !Ref AWS::NoValue
          - Sid: DeleteStagedExports
            Effect: Allow
            Action: s3:DeleteObject
            Resource: !Sub arn:${AWS::Partition}:s3:::${BucketName}/results/coldq-staged-copy-*
          # For `coldq doctor`. This action has no resource.
          - Sid: ReadConcurrencyQuota
            Effect: Allow
            Action: lambda:GetAccountSettings
            Resource: "*"
          - Sid: ReadHistory
            Effect: Allow
            Action: s3:GetObject
            Resource: !Sub arn:${AWS::Partition}:s3:::${BucketName}/queries/*
          - Sid: RecordQueries
            Effect: Allow
            Action: s3:PutObject
            Resource: !Sub arn:${AWS::Partition}:s3:::${BucketName}/queries/???????????0*
            Condition:
              "Null":
                s3:if-none-match: "false"
          # The client lists the files of `coldq table add`, and reads the footers of those that a query names by URL.
          - Sid: ReadArchive
            Effect: Allow
            Action: [s3:GetObject, s3:GetObjectVersion, s3:ListBucket, s3:ListBucketVersions]
            Resource: !Ref ArchiveArns

  CatalogWriterPolicy:
    Type: AWS::IAM::ManagedPolicy
    Properties:
      PolicyDocument:
        Version: "2012-10-17"
        Statement:
          - Sid: InvokeWriters
            Effect: Allow
            Action: lambda:InvokeFunction
            Resource:
              - !Sub arn:${AWS::Partition}:lambda:${AWS::Region}:${AWS::AccountId}:function:${InstallationName}-writer-?
              - !Sub arn:${AWS::Partition}:lambda:${AWS::Region}:${AWS::AccountId}:function:${InstallationName}-writer-??
          - Sid: WriteAllScratch
            Effect: Allow
            Action: [s3:PutObject, s3:DeleteObject]
            Resource: !Sub arn:${AWS::Partition}:s3:::${BucketName}-scratch-??/scratch/*
            Condition:
              StringEquals:
                s3:ResourceAccount: !Ref AWS::AccountId
          - Sid: RecordAllQueries
            Effect: Allow
            Action: s3:PutObject
            Resource: !Sub arn:${AWS::Partition}:s3:::${BucketName}/queries/*
            Condition:
              "Null":
                s3:if-none-match: "false"
          - Sid: WriteAllExports
            Effect: Allow
            Action: [s3:PutObject, s3:DeleteObject, s3:AbortMultipartUpload]
            Resource: !Sub arn:${AWS::Partition}:s3:::${BucketName}/exports/*
          - Sid: WriteCatalog
            Effect: Allow
            Action: s3:PutObject
            Resource: !Sub arn:${AWS::Partition}:s3:::${BucketName}/catalog/*
          - Sid: CollectGarbage
            Effect: Allow
            Action: s3:DeleteObject
            Resource:
              - !Sub arn:${AWS::Partition}:s3:::${BucketName}/catalog/data/*
              - !Sub arn:${AWS::Partition}:s3:::${BucketName}/catalog/manifests/*
              - !Sub arn:${AWS::Partition}:s3:::${BucketName}/catalog/retained/*
              - !Sub arn:${AWS::Partition}:s3:::${BucketName}/catalog/versions/0-*
              - !Sub arn:${AWS::Partition}:s3:::${BucketName}/results/*
          - Sid: WriteAllOutcomes
            Effect: Allow
            Action: s3:PutObject
            Resource: !Sub arn:${AWS::Partition}:s3:::${BucketName}/outcomes/*

  # A deletion replaces the outcome, which holds the rows of a small result. IAM cannot tell that from any other overwrite.
  # This matches nothing unless the user or the role's session has the tag ColdqUserHash, with 4 digits.
  ResultDeleterPolicy:
    Type: AWS::IAM::ManagedPolicy
    Properties:
      PolicyDocument:
        Version: "2012-10-17"
        Statement:
          - Sid: ReplaceOwnOutcomes
            Effect: Allow
            Action: s3:PutObject
            Resource: !Sub arn:${AWS::Partition}:s3:::${BucketName}/outcomes/???????????0${!aws:PrincipalTag/ColdqUserHash}????????
          - Sid: DeleteOwnResultFiles
            Effect: Allow
            Action: s3:DeleteObject
            Resource: !Sub arn:${AWS::Partition}:s3:::${BucketName}/results/???????????0${!aws:PrincipalTag/ColdqUserHash}????????/*

Outputs:
  ColdqUrl:
    Description: The value of COLDQ_URL.
    Value: !Sub s3://${BucketName}/
  UserCatalogUrl:
    Description: What an analyst can ATTACH and change. NAME is the value of their principal's tag ColdqUser.
    Value: !Sub s3://${BucketName}/users/NAME/
  ColdqInstallation:
    Description: The value of COLDQ_INSTALLATION.
    Value: !Ref InstallationName
  AnalystPolicyArns:
    Description: Attach both to whoever runs queries.
    Value: !Sub ${QueryPolicy},${AnalystPolicy}
  CatalogWriterPolicyArn:
    Description: Attach it in addition to whoever changes tables or shared definitions, or runs `coldq gc`.
    Value: !Ref CatalogWriterPolicy
  ResultDeleterPolicyArn:
    Description: Attach it in addition to an analyst who deletes their own results, with the principal tag ColdqUserHash.
    Value: !Ref ResultDeleterPolicy
